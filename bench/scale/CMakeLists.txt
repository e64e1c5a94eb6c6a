find_package(CLI11 REQUIRED)
add_executable(durability_check durability_check.cc)
target_link_libraries(durability_check PRIVATE CLI11::CLI11 mendfs_bench)
