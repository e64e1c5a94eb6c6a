add_module(rpc mendfs_protocol)
# A separate object, which tests/upgrade replaces.
set_source_files_properties(envelope.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
