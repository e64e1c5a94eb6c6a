foreach(name failing_read failing_sync seek_latency skewed_clock)
  add_library(${name} MODULE ${name}.cc)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
endforeach()
