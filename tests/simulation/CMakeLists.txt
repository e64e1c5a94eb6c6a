find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_main.cc$")
add_library(mendfs_simulation STATIC ${sources})
target_link_libraries(mendfs_simulation PUBLIC mendfs_admin mendfs_support)
compile_in_batches(mendfs_simulation 12)

add_executable(simulator simulator_main.cc)
target_link_libraries(simulator PRIVATE CLI11::CLI11 mendfs_simulation Threads::Threads)

# Usage: add_simulation_test(NAME ARGUMENT...)
function(add_simulation_test name)
  add_test(NAME simulation.${name} COMMAND simulator --threads 4 ${ARGN})
  set_tests_properties(simulation.${name} PROPERTIES PROCESSORS 4 TIMEOUT 1800)
endfunction()

add_simulation_test(help_lists_enum_names --help)
set_tests_properties(simulation.help_lists_enum_names PROPERTIES PASS_REGULAR_EXPRESSION "{masked,none,unrestricted}")
add_simulation_test(regression_seeds --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/regression_seeds.txt)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  add_simulation_test(seeds --count 300)
  add_simulation_test(locks --locks --count 50)
  add_simulation_test(moves --moves --count 40)
  add_simulation_test(recoveries --recoveries --count 4)
  return()
endif()
target_link_libraries(simulator PRIVATE mendfs_allocator)
add_simulation_test(seeds --count 5000)
add_simulation_test(locks --locks --count 1000)
add_simulation_test(moves --moves --count 800)
add_simulation_test(moves_with_locks --moves --locks --count 100)
foreach(rule TwoWitnesses ImageTakesHigherVersion AbortDiscardsWitnesses CommitComparesSeal OpenFollowsChosenCommit
             CommitFollowsImports BlobsFollowLastImport)
  add_simulation_test(moves_detect_removal_of_${rule} --moves --disable ${rule} --faults unrestricted --count 5000
                      --max-failures 1)
  set_tests_properties(simulation.moves_detect_removal_of_${rule} PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+ failed")
endforeach()
add_simulation_test(recoveries --recoveries --count 120)
# A restored source had lost the report of an open file, and ended its grace period.
add_simulation_test(recoveries_regression --recoveries --seed 10202 --count 1)
foreach(rule ErasureIsRecorded ReleaseReadsOwnerGate ReturnedSlotAwaitsRepair)
  add_simulation_test(recoveries_detect_removal_of_${rule} --recoveries --disable ${rule} --count 2000 --max-failures 1)
  set_tests_properties(simulation.recoveries_detect_removal_of_${rule} PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+ failed")
endforeach()
add_simulation_test(projects --project --count 300)
add_simulation_test(upgrades --upgrade --count 500)
add_simulation_test(upgrades_detect_a_single_phase --upgrade --disable FinalizationHasTwoPhases --count 5000 --max-failures 1)
set_tests_properties(simulation.upgrades_detect_a_single_phase PROPERTIES PASS_REGULAR_EXPRESSION "serves a client of level 0")
# An outdated ballot transfer made a client lose its lock.
add_simulation_test(locks_regression --locks --seed 74010746)

# Without any one safety rule, some seed must fail. The search stops at the first.
file(STRINGS ${PROJECT_SOURCE_DIR}/src/base/test_hooks.h rules REGEX "^  k[A-Za-z]+,$")
list(TRANSFORM rules REPLACE "^  k([A-Za-z]+),$" "\\1")
# Random seeds rarely detect this one. simulation_quorum_clock_test.cc does.
list(REMOVE_ITEM rules TimersStopWithoutQuorum)
# The same holds for this one and simulation_growing_blob_test.cc.
list(REMOVE_ITEM rules FailureClosesBlob)
# Arbitrary fields can also abort the process, or keep it busy, before a checker sees them. That is no detection, so
# each seed has its own process.
list(REMOVE_ITEM rules VerifyMessageChecksum)
add_test(NAME simulation.detects_removal_of_VerifyMessageChecksum
         COMMAND sh -c "seq 3000 | while read seed\ndo timeout 20 \"$@\" --seed $seed 2>&1 | grep -a '^seed .* failed' && break\ndone" sh
                 $<TARGET_FILE:simulator> --threads 1 --count 1 --disable VerifyMessageChecksum --faults unrestricted)
set_tests_properties(simulation.detects_removal_of_VerifyMessageChecksum PROPERTIES
                     PASS_REGULAR_EXPRESSION "seed [0-9]+ failed")
foreach(rule ${rules})
  set(fault_level unrestricted)
  # Without it a call fails, which unrestricted faults excuse.
  if(rule STREQUAL "AuthorsOutlastOutages")
    set(fault_level masked)
  endif()
  add_simulation_test(detects_removal_of_${rule} --disable ${rule} --faults ${fault_level} --count 30000
                      --max-failures 1)
  set_tests_properties(simulation.detects_removal_of_${rule} PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+ failed")
endforeach()
