find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(mendfs_posix_frames STATIC frame.cc)
target_include_directories(mendfs_posix_frames PUBLIC ..)
target_link_libraries(mendfs_posix_frames PUBLIC mendfs_workload)

add_executable(frame_load load_generator.cc main.cc statistics.cc)
target_link_libraries(frame_load PRIVATE CLI11::CLI11 mendfs_posix_frames nlohmann_json::nlohmann_json Threads::Threads)
