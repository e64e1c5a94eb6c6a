find_package(CLI11 REQUIRED)

add_executable(month_simulator main.cc fault_schedule.cc frame_publisher.cc operator_model.cc redundancy_monitor.cc)
target_link_libraries(month_simulator PRIVATE CLI11::CLI11 mendfs_simulation mendfs_workload)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  return()
endif()
target_link_libraries(month_simulator PRIVATE mendfs_allocator)

# Three hours with hourly reboots and two failed disks. Without spares, the clients' timeout does not suffice.
set(short_month month_simulator --hours 3 --reboot-interval 3600 --disk-failure-interval 5400)
add_test(NAME month.passes_with_spares COMMAND ${short_month} --spares 2)
add_test(NAME month.needs_no_operator_without_power_cuts COMMAND ${short_month} --spares 2 --no-power-cuts)
add_test(NAME month.fails_without_spares COMMAND ${short_month} --spares 0)
set_tests_properties(month.fails_without_spares PROPERTIES PASS_REGULAR_EXPRESSION "failed: .*no quorum")
