add_module(support mendfs_server)
target_include_directories(mendfs_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
