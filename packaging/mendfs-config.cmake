# find_package(mendfs) defines the target mendfs::client.
include(CMakeFindDependencyMacro)
find_dependency(tl-expected)
include(${CMAKE_CURRENT_LIST_DIR}/mendfs-targets.cmake)
