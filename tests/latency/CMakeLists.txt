# Simulated time does not depend on the build, and other tests reach the same code under the sanitizers.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  return()
endif()
find_package(CLI11 REQUIRED)

add_executable(latency_simulator main.cc latency_run.cc measured_load.cc)
target_link_libraries(latency_simulator PRIVATE CLI11::CLI11 mendfs_admin mendfs_allocator mendfs_support)

# Usage: add_latency_tests(PROFILE OPTIONS FAULT...)
function(add_latency_tests profile options)
  foreach(fault ${ARGN})
    add_test(NAME latency.${profile}.${fault} COMMAND latency_simulator ${profile} ${fault} ${options})
  endforeach()
endfunction()

add_latency_tests(slow_servers --count=3 none kill)
add_latency_tests(slow_servers --count=1 freeze)
add_latency_tests(busy_racers "--seed=5;--count=3" freeze)
add_latency_tests(racers --count=3 kill freeze wipe power_cut spare slow_disk partition damaged_index)
add_latency_tests(racers "--seed=10;--count=3" slow_cpu)
add_latency_tests(backlog --fault-count=1 kill wipe partition damaged_index)
add_latency_tests(large_files --count=1 kill wipe partition damaged_index)

# These known issues are expected to fail. Each change of timing draws the seeds anew, so any of ten may show them.
foreach(fault wipe partition)
  add_test(NAME latency.known_issue.slow_servers.${fault}
           COMMAND sh -c "seq 10 | while read seed\ndo \"$@\" --seed $seed | grep '^seed .* failed' && break\ndone" sh
                   $<TARGET_FILE:latency_simulator> slow_servers ${fault})
  set_tests_properties(latency.known_issue.slow_servers.${fault} PROPERTIES
                       PASS_REGULAR_EXPRESSION "failed: [0-9]+ calls, [1-9][0-9]* slow" COST 1000)
endforeach()
