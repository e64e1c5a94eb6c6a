# The malloc of the executables. The sanitizers replace malloc themselves.
add_library(mendfs_allocator INTERFACE)
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_sources(mendfs_allocator INTERFACE options.cc)
  target_link_libraries(mendfs_allocator INTERFACE PkgConfig::jemalloc)
endif()
