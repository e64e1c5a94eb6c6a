add_module(library)
target_link_libraries(mendfs_library PUBLIC tl::expected PRIVATE mendfs_client mendfs_config absl::leak_check)
target_include_directories(mendfs_library PUBLIC ${PROJECT_SOURCE_DIR}/include)
add_library(mendfs::client ALIAS mendfs_library)
