find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(file_load main.cc)
target_link_libraries(file_load PRIVATE CLI11::CLI11 mendfs_posix_frames nlohmann_json::nlohmann_json Threads::Threads)
