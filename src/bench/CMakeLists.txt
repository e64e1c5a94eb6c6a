find_package(nlohmann_json REQUIRED)
add_module(bench mendfs_config mendfs_library mendfs_protocol absl::synchronization nlohmann_json::nlohmann_json)
