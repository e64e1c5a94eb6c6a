find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
# A simulated cluster has one thread.
if(CMAKE_CXX_FLAGS MATCHES "sanitize=thread")
  list(FILTER sources EXCLUDE REGEX "/simulation_[^/]*$")
endif()
add_executable(unit_tests ${sources})
compile_in_batches(unit_tests 7)
set_source_files_properties(
  rpc_golden_message_test.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
  COMPILE_DEFINITIONS MENDFS_GOLDEN_MESSAGES_PATH="${CMAKE_CURRENT_SOURCE_DIR}/golden_messages.txt")
target_sources(unit_tests PRIVATE ../../src/tools/cli/local_file.cc ../../src/tools/cli/terminal.cc)
target_include_directories(unit_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(unit_tests PRIVATE GTest::gmock GTest::gtest_main mendfs_allocator mendfs_bench mendfs_disk mendfs_fuse
                                         mendfs_monitor mendfs_simulation)
# A DISABLED_ test is the body of a child process that another test starts.
set(excluded_tests "*.DISABLED_*")
set(timeout_seconds 600)
# These simulate minutes of a farm, and take up to 140 s without a sanitizer on a busy machine. The case
# DeepClients and the fault tests of server 0 reach the same code.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  string(APPEND excluded_tests ":*KeepsThePeakRate/ServerCpu:*SimulatedOverloadFaultTest.*/1:OverloadErrorTest.*")
  # Some simulated tests take 460 s of real time under AddressSanitizer on a busy machine.
  set(timeout_seconds 1200)
endif()
gtest_discover_tests(unit_tests TEST_FILTER "-${excluded_tests}"
                     DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT ${timeout_seconds})
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/long_tests.cmake)
