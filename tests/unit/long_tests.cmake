# Makes ctest start the longest tests first, also without the timings of an earlier run.
list(FILTER unit_tests_TESTS INCLUDE REGEX "RepairLeavesAUsableTree|CriticalSectionsNeverInterleave|BusyHardDisks|\
MatchesModelAcrossCrashes|^StoreLossTest|^FullMemberTest|^DiskDamageTest|^RepairLatencyTest|KeepsThePeakRate")
set_tests_properties(${unit_tests_TESTS} PROPERTIES COST 1000)
