find_package(CLI11 REQUIRED)

# The commands that need no server code. The static client links them too.
file(GLOB sources CONFIGURE_DEPENDS *.cc archive/*.cc)
add_library(mendfs_commands OBJECT ${sources})
target_link_libraries(mendfs_commands PUBLIC mendfs_admin mendfs_config mendfs_fuse mendfs_runtime CLI11::CLI11
                      absl::time)
compile_in_batches(mendfs_commands 12)

add_executable(mendfs)
target_link_libraries(mendfs PRIVATE mendfs_allocator mendfs_commands)
if(NOT MENDFS_CLIENT_ONLY)
  file(GLOB sources CONFIGURE_DEPENDS server/*.cc)
  target_sources(mendfs PRIVATE ${sources})
  target_link_libraries(mendfs PRIVATE mendfs_bench mendfs_disk mendfs_monitor mendfs_server)
  compile_in_batches(mendfs 12)
endif()
