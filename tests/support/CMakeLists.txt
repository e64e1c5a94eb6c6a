add_module(support mendfs_base $<TARGET_NAME_IF_EXISTS:mendfs_storage>)
target_include_directories(mendfs_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
