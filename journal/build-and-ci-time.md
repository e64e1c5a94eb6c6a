# The time of a build and of the tests

**Problem.** All targets took 102 CPU-minutes, most headers were included by most files, and `./dev test` took 35 minutes on 32 cores.

## Layout

The files moved by script. The trace hashes of seeds 1 to 40 were equal before and after the move, the internal error codes and the batches together.
An internal code carries the errno value that a program sees in its low 12 bits, so the three exits (`FormatError`, the mount's reply, the library's completion) need no table.

## Batches

A file cost about 5.6 s for its headers and 3 s for itself. Unity batches of about 12 files (7 in the unit tests) took all targets from 102 to 36 CPU-minutes, one cold build each.

- CMake's own batches shift when a file is added, which defeats ccache and exposes new name collisions. A hash of the file name chooses the batch instead.
- Only about 20 names collided in the product. Each unit test file got its own namespace.
- The order of static initializers changed the order of the commands in `--help`; they are now sorted by file name.
- `-ffile-prefix-map` lets checkouts share ccache in spite of the debug information.
- A precompiled header and a preset with `-O1` were not tried.

## clang-tidy

It took 244 CPU-minutes with the AST checks on batches, of 686 for a whole cold run. Each clean result is cached under a hash of the flags and of every file that `clang-scan-deps` lists.

Some checks look only at the main file, so they run on each source by itself. Planted violations showed that for the analyzer and `-Wunused-const-variable`.
The others come from the symbols of clang-tidy's static libraries: four checks call `isInMainFile`. A check that compares file ids inline would have escaped that search.
The run on each source also finds a missing include that its batch hides. The analyzer treats files that are included from a `UnifiedSource` as main files, from memory; that was not tried, because it would change which functions are analyzed by themselves.

## Stages

All five chains now start at once, by priority: the optimized build with its cluster tests, the release tests, the two sanitizers, the linters.
Cluster tests that load the machine run 4 at a time, and the others 16. Each run still trains a profile, so that the packaging path stays tested.

| run on 32 cores | wall time | result |
|---|---|---|
| before, cold | 2,120 s | passed |
| first version, cold, idle machine | 1,617 s | 2 cluster tests failed: `test_promises_hold_under_every_fault` (output not kept) and `test_open_creates_a_file_again_that_was_deleted_during_a_pause` (EIO) |

Simulations then got niceness 10 instead of 5, and the second test's file moved to the small pool.
In that run the tests alone took 169 CPU-minutes under AddressSanitizer, and the 126 busy cluster tests 589 s. Those two bound a run with warm caches.

Beside the other stages, `RepairLeavesAUsableTree` then exceeded its 1,200 s under AddressSanitizer, so the sanitized unit tests now come last.
With warm caches, the stages before them took 876 s in one run, in which the optimized stage failed. So the whole run **misses the goal of 15 minutes**.
The longest chain is the profile's training, the link with LTO and the busy cluster tests. At load averages above 140, `test_connections_that_a_firewall_forgot_are_replaced` exceeded its limit of 1 s in two runs, by 2 and 58 ms. The busy tests therefore now run by themselves, which adds about 10 minutes.
Even a changed comment in a central header invalidates nearly every result of clang-tidy, whose cache hashes file contents.

Alone, `RepairLeavesAUsableTree` still exceeded its 1,200 s under AddressSanitizer, so its 100 seeds are now ten tests. Each phase now runs even after a failure, so that one run shows all failures.
The search for `TimersStopWithoutQuorum` grew to 569 s, and a script replaced it. The static analyzer needs over 9 CPU-minutes for `rpc_golden_message_test.cc`.

Seed 2904 then met the known issue of a damaged undecided write, and waited for `server recover-keys` until the time limit. The simulator now has that operator.

With `pytest -v`, xdist 3.1 can start a worker outside the main thread. Python 3.11.2 then ends each of its forked `multiprocessing` children with status 1, which looks like a failure of the product.

## The rebuild after a change of `messages.h`

All targets without ccache, one run each on an idle machine with 32 cores: 160 s and 77 CPU-minutes before, 96 s and 35 CPU-minutes after.
That is 45%, and **misses the goal of a third**. Nearly every batch includes the header, so the rebuild costs almost a whole build. A precompiled header and `-O1` are the next steps.

## Phases by the kind of load

**Problem.** A review of the refused runs found that the first phase ran 24 cluster tests beside four builds, 16 ctest slots and clang-tidy. One failure among about 1,350 tests refuses a run.
The "busy" phase put tests with limits of 1 s beside scenarios, and `-m sanitized` ignored that marker. Two tests hold a core with SCHED_FIFO for longer than their neighbours' leases.
A cold run took 54 minutes and a warm one 37, and about 140 scripts of bugs had to be added.

| option | verdict |
|---|---|
| Only niceness | It does not isolate. With autogroups, each server's `setsid` gives it a scheduler group, and all client processes share one with the compilers. |
| Strictly serial phases | The phases of real processes mostly wait, so clang-tidy's hundreds of CPU-minutes would add to the whole. |
| One ctest for all three builds | Not built: the builds have tests of the same names. |
| Serial phases, with clang-tidy beside them under SCHED_IDLE on 3/4 of the cores | Chosen. It has no timeout and writes nothing, and it is stopped during the `realtime` phase. |

The sanitized unit tests moved into the build phase. They had exceeded their timeouts there because they competed with everything; now the compilers have a lower priority than any test, and the three ctests have 42 slots in all.
No test's limit, timing, workload or seed changed.

The scripts of bugs run in their own mount, network and PID namespaces, so a timeout leaves nothing behind. A strict expected failure for each would refuse a run whenever one of them missed its race,
so an open bug's script gets three attempts to show, and a failed set-up is a skip that the run lists at its end.

Timed on a machine with load averages of 50 to 200, the 150 light scripts take about 5,800 s in all and the 24 heavy ones 3,100 s. They run 20 and 8 at a time, side by side: 39 scripts of fixed bugs all passed at load averages of 70 to 1,000.
Whether an open heavy script shows depends on the machine's speed, so those count as races. Scripts of fixed bugs that took over 100 s and had a simulator test were not kept, except those of erasure.
