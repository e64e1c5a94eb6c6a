find_package(CLI11 REQUIRED)
find_package(mimalloc REQUIRED)
add_executable(transport_benchmark main.cc)
target_link_libraries(transport_benchmark PRIVATE mimalloc CLI11::CLI11 mendfs_runtime)
