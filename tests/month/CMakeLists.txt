find_package(CLI11 REQUIRED)

add_executable(month_simulator main.cc fault_schedule.cc frame_publisher.cc redundancy_monitor.cc)
target_link_libraries(month_simulator PRIVATE CLI11::CLI11 mendfs_simulation mendfs_workload)
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(month_simulator PRIVATE mendfs_allocator)
endif()
