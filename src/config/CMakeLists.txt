find_package(tomlplusplus REQUIRED)
add_module(config mendfs_runtime absl::cleanup tomlplusplus::tomlplusplus)
