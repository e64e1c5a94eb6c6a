find_package(nlohmann_json REQUIRED)
add_module(monitor mendfs_admin mendfs_config nlohmann_json::nlohmann_json)
