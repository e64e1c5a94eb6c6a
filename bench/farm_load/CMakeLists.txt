find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(farm_load frame_job.cc main.cc render_task.cc report.cc shared_tree.cc)
target_link_libraries(farm_load PRIVATE CLI11::CLI11 mendfs_posix_frames nlohmann_json::nlohmann_json Threads::Threads)
