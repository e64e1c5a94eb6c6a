find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(mendfs ${sources})
target_compile_definitions(mendfs PRIVATE MENDFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(mendfs PRIVATE mendfs_admin mendfs_bench mendfs_config mendfs_disk mendfs_fuse mendfs_monitor mendfs_runtime
                                     mendfs_server mendfs_allocator CLI11::CLI11)
