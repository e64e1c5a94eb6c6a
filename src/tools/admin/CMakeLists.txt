find_package(nlohmann_json REQUIRED)
add_module(admin mendfs_client mendfs_config nlohmann_json::nlohmann_json)
