find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(file_load main.cc ../frame_load/frame.cc)
target_include_directories(file_load PRIVATE ..)
target_link_libraries(file_load PRIVATE CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
