find_package(CLI11 REQUIRED)
add_executable(transport_benchmark main.cc)
target_link_libraries(transport_benchmark PRIVATE mendfs_allocator CLI11::CLI11 mendfs_runtime)
