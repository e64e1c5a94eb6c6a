find_package(CLI11 REQUIRED)
find_package(mimalloc REQUIRED)
add_executable(store_benchmark store_benchmark.cc)
target_link_libraries(store_benchmark PRIVATE mimalloc CLI11::CLI11 mendfs_disk)
