# The other build of tests/cluster/test_upgrade.py. It links the objects of mendfs, except for build_info.cc and
# envelope.cc, whose symbols the linker finds here before it searches the libraries.
find_package(CLI11 REQUIRED)
set(envelope_source ${PROJECT_SOURCE_DIR}/src/rpc/envelope.cc)
add_executable(mendfs_next next_release.cc ${envelope_source} $<TARGET_OBJECTS:mendfs>)
get_target_property(libraries mendfs LINK_LIBRARIES)
# The objects of mendfs include the allocator's options.
list(REMOVE_ITEM libraries mendfs_allocator)
target_link_libraries(mendfs_next PRIVATE ${libraries} $<TARGET_NAME_IF_EXISTS:PkgConfig::jemalloc>)
add_dependencies(mendfs_next mendfs)
set_source_files_properties(
  ${envelope_source} PROPERTIES COMPILE_DEFINITIONS
  "FinishMessage=FinishCurrentMessage;EncodeRequest=EncodeCurrentRequest;DecodeRequest=DecodeCurrentRequest")
# The profile of mendfs has other functions of the same names.
set_source_files_properties(next_release.cc PROPERTIES COMPILE_OPTIONS -Wno-profile-instr-out-of-date)
