# One libFuzzer executable per *_fuzzer.cc, in builds with AddressSanitizer. ctest runs each briefly.
if(NOT CMAKE_CXX_FLAGS MATCHES "fsanitize=address")
  return()
endif()

file(GLOB module_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/CMakeLists.txt)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  foreach(module_file ${module_files})
    cmake_path(GET module_file PARENT_PATH directory)
    cmake_path(GET directory FILENAME module)
    target_link_libraries(${name} PRIVATE $<TARGET_NAME_IF_EXISTS:mendfs_${module}>)
  endforeach()
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=10)
endforeach()

# Coverage feedback from the decoders that are compiled into libraries.
target_compile_options(mendfs_storage PRIVATE -fsanitize=fuzzer-no-link)
