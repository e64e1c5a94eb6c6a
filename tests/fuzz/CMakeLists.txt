# One libFuzzer executable per *_fuzzer.cc, in builds with AddressSanitizer. ctest runs each briefly, and
# replays the inputs that once failed, which are in NAME_inputs.
if(NOT CMAKE_CXX_FLAGS MATCHES "fsanitize=address")
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE mendfs_admin mendfs_support)
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=10)
  string(REPLACE "_fuzzer" "_inputs" input_directory ${name})
  file(GLOB inputs CONFIGURE_DEPENDS ${input_directory}/*)
  if(inputs)
    add_test(NAME ${input_directory} COMMAND ${name} ${inputs})
  endif()
endforeach()

# Coverage feedback from the decoders that are compiled into libraries.
foreach(module storage protocol replica heal server register client admin)
  target_compile_options(mendfs_${module} PRIVATE -fsanitize=fuzzer-no-link)
endforeach()
