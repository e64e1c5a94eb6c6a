# Runs of the promise check and of outside test suites

[Verification](../docs/verification.md) has the results of the current release, [the promise check](../docs/promise-check.md) the method, and
[another entry](scenario-runs.md) the runs of the scenarios. The sections up to "The time to a refusal" precede the last check of 0.3.0.

Each result names the commit of its release build. Unless it names other hardware, a local run had one virtual machine with 8 AMD EPYC cores
and Linux 7.3; the load average of the runs of `e1af6e9` was 14 to 21. Each time is that of the slowest system call, with nothing subtracted.

## Release 0.2.2

These `full` runs shared 32 cores with other work. **Each failed time limits**, and passed every other check and `fsck`.
Seeds 71 and 74 had `MENDFS_TEST_MEMORY_BYTES=16777216`.

| run | commit | load average | calls | failed checks |
|---|---|---|---|---|
| `run`, seed 74 | `722a4cc` | 283 | 569,422 | **`latency`**: 555, up to 813 ms; **`directory_delay`**: 6 |
| `run-partial`, seed 71 | `b049d7d` | 157 | 329,005 | **`stalls`**: 698, up to 17 s under `link` faults; **`directory_delay`**: 1 |
| `run-partial`, seed 75 | `722a4cc` | 220 | 735,565 | **`stalls`**: 203, up to 19 s under `link` faults; **`directory_delay`**: 6 |
| `run-month`, seed 39 | `b049d7d` | 115 | 1,173,460 | **`latency`**: 340, up to 449 ms; **`directory_delay`**: 3 |
| `run-month`, seed 72 | `722a4cc` | 141 | 1,025,907 | **`latency`**: 2,147, up to 1,295 ms; **`directory_delay`**: 2 |
| `run-month`, seed 73 | `722a4cc` | 141 | 1,046,332 | **`latency`**: 1,783, up to 926 ms; **`directory_delay`**: 7 |

At `722a4cc`, pjdfstest passes, as does fsx with 7,000 operations in each of six modes. fsstress passes at `4cee4ac`.

## The mount

These runs shared 32 cores at load averages of about 15 to 115. *Before* a commit means a build of the same mount code before its rebase.

| run | commit | result |
|---|---|---|
| 35 scripts of earlier bugs in pages, names and locks | before `7d1ce32` | 32 pass. **Three fail**: a refused legal rename and a stale bind-mounted file, which are known issues, and blocked directory moves, whose fix came later. |
| fsx, 42,000 operations, also with mappings and direct AIO; no faults | before `9fe8605` | passes |
| fsstress, 20,000 operations on two mounts; no faults | before `9fe8605` | equal listings, and a clean `fsck` |
| SQLite on two mounts under faults: two runs with WAL, one with a rollback journal | before `9fe8605` | none of 3,657 commits lost |
| mixed file calls against a model, 60 s under server faults | before `9fe8605` | passes, but **failed** with `buffered_writes` |
| the same with `buffered_writes`, twice | before `8973596`, its fix | passes |
| `test_kernel_*.py` on Debian's Linux 6.1 | before `7d1ce32` | 154 of 189 ran: 81 passed, **2 failed**, 54 skipped, 17 known issues |
| the same on Debian's Linux 6.12 | before `7d1ce32` | 112 of 189 ran: 89 passed, **1 failed**, 3 skipped, 19 known issues |

The two emulated kernels were stopped after 55 minutes. On 6.1, one failing test lacked the mark that skips it without shared mappings. The other, a rename onto a directory that keeps moving away,
gave ESTALE; with its fix it passed 3 of 3 runs. On 6.12, `test_exit_with_locks_on_many_mapped_files_blocks_nothing` exceeded its 120 s twice.
That is the emulator's speed: a third run, of `d216006`, made steady progress and passed in 103 s.

A later, incomplete run of `4cee4ac` had 11 failures on 6.1 and 18 on 6.12, mostly timeouts, and one error on each. Its failed and missing tests then ran on `b049d7d`, at load averages of 75 to 160:

| kernel | result | failures |
|---|---|---|
| 6.1 | 114 of 128 ran: 69 passed, **3 failed**, 22 skipped, 20 known issues | two timeouts; no overlayfs module in the emulated machine |
| 6.12 | 127 of 149 ran: 93 passed, **4 failed**, 3 skipped, 27 known issues | two timeouts; the same module; ESTALE from a rename, which fits the known issue of a stalling mount |

On 6.12, `test_new_name_publishes_no_unsaved_page` ran without periodic writeback, which otherwise saves its pages during a set-up of over 30 s.

## Static client

`test_client_packages.py` installs the RPM, and mounts with the archive in a root directory that has no library at all. These further runs used a build with `-O1`:

| system | run | result |
|---|---|---|
| Debian 11 in a chroot: glibc 2.31, rpm 4.16, util-linux 2.36, fusermount3 3.10 | `rpm -i --nodeps`, `mount`, fstab with `subdirectory` and `root_squash`, a remount, and a mount by an ordinary user | passes |
| Debian's Linux 5.10, emulated | the archive: two mounts, a publish, `get`, `top` and `status` | passes |
| the same kernel, with the Debian executable and two test workers | `test_mount_options.py`, `test_posix_attributes.py`, and the start of `test_posix_files.py`; two runs, both stopped early | 35 passed, 6 skipped, **4 failed**: two timeouts of `cluster up`, and two whose cause was not recorded |
| the same with one worker, and one set | the first 18 tests of `test_posix_files.py`, and the first 7 of `test_lock_semantics.py` on mounts | 20 passed, 5 skipped |

`mendfs cluster` needs Linux 5.11, so those tests replaced its `close_range`. **Not tested:** Rocky Linux itself, its kernel, `dnf`, SELinux in enforcing mode, the `test_kernel_*.py` tests on Linux 5.10, and processors other than x86-64.

## Partial faults

Both runs of `run-partial full` at `e1af6e9` passed every check that this build had. It set no time limit for `link` and `space` faults, and allowed EIO during an `mtu` fault.
A call on a saturated or flapping link took up to 20 s.

| seed | calls | no fault | `impairment` | `space` | a frozen mount | no quorum |
|---|---|---|---|---|---|---|
| limit | | 320 ms for a directory change | 1,000 ms | | 1,200 ms | 8 s |
| 3 | 1,879,330 | 131 ms | 783 ms | 98 ms | 1,001 ms | 6.9 s |
| 4 | 1,853,487 | 96 ms | 232 ms | 99 ms | 941 ms | 6.9 s |

## A full disk and a dead peer

`fill_disks_and_kill_peers` left a write undecided in seeds 22 and 24 [below](#runs-on-an-overloaded-machine). With seed 22, 16 calls waited 21 s, and with seed 24 a listing
failed with EIO, which **violates `availability`**. Nothing was lost. A full member now decides a write that fits in its allocated log, which the unit test
`FullMemberDecidesAppendsThatFitInItsLog` checks. Larger writes remain a [known issue](../docs/known-issues.md).

## Runs on an overloaded machine

These `full` runs shared 32 cores with other work. Two used uncommitted builds, which `626afbf` recorded.

| run | commit | load average | calls | failed checks |
|---|---|---|---|---|
| `run`, seed 21 | `e050b8f` | 50 to 140 | 601,015 | **`latency`**: 7, up to 232 ms |
| `run-partial`, seed 61 | `9c75783` with the handshake queue of `853220b` | 43 to 476 | 666,749 | **`stalls`**: 236, up to 24,916 ms under `link` faults |
| `run-partial`, seed 22 | `e050b8f` | 50 to 140 | 438,374 | none |
| `run`, seed 23 | `8957dec` | about 58 | 1,068,950 | **`link_counts`**: 194; **`directory_times`**: 104; **`latency`**: 2, up to 204 ms |
| `run-partial`, seed 24 | before `626afbf` | 45 to 120 | 686,911 | **`availability`**: 1; **`stalls`**: 2, up to 1,079 ms; **`directory_delay`**: 2 |
| `run`, seed 25 | `4b96593` | about 80 | 717,318 | **`latency`**: 9, up to 266 ms |
| [`run-month`](#the-month), seed 1 | before `626afbf` | 70 to 140 | 1,169,606 | **`latency`**: 1,155, up to 691 ms; **`directory_delay`**: 3 |

In seed 23, directories lagged by 2 to 4 s. `4b96593` has a bound on that delay.

## The month

One run of `run-month full`, seed 1, on an uncommitted build before `626afbf`, shared a machine with 32 cores at a load average of 70 to 140.
None of its 1,169,606 calls failed, nothing was lost, and `fsck` was clean. At that load it **missed** the time limits: 1,155 of 654,841 calls
during a server's failure or repair took over 200 ms, and 3 removals of a directory over 320 ms.

| duration | no quorum, with the power cut of 60 s | degraded | slowest call during a server's failure or repair | latest return after a `quorum` fault |
|---|---|---|---|---|
| 758 s | 77 s | 629 s | 691 ms | 269 ms |

On a machine with 8 cores, seed 39 **failed `recovery`** with `50725bd`. After a spare had taken over, `status` never reported healthy in the few seconds between two reboots, so the run ended
before its final read and `fsck`. None of its 1,442,104 calls failed, and the slowest during a fault took 116 ms. Two runs of `140fe9e` failed in the same way, and one of them, whose healthy calls
also took up to 240 ms, failed `latency` with 467 ms. `status` called working members behind after a peer's reboot. `ded516f` fixes that, which the unit test
`WorkingMembersAreNotBehindAfterTheRebootOfAPeer` checks, and seed 39 [now passes](#release-022) `recovery`.

## Process faults

| `run full` seed | calls | no fault | server failure or repair | another client's failure | no quorum | failed checks |
|---|---|---|---|---|---|---|
| limit | | 320 ms for a directory change | 200 ms | 1,200 ms | 8 s | |
| 7, build `e1af6e9` | 1,592,072 | 96 ms | 149 ms | 994 ms | 5.5 s | none |
| 8, build `e1af6e9` | 1,392,237 | 102 ms | 121 ms | 979 ms | 5.5 s | **`no_unwritten_zeros`** |
| 9, build `e1af6e9` | 921,074 | 135 ms | **228 ms** | 328 ms | 5.5 s | **`latency`** |
| 37, build `50725bd` | 1,237,860 | 86 ms | 181 ms | 1,001 ms | 5.3 s | none |
| 38, build `50725bd` | 1,599,554 | 85 ms | 134 ms | 992 ms | 5.7 s | none |
| 47, build `ec1b4ea`, 32 shared cores | 1,780,791 | 160 ms | 175 ms | 942 ms | 5.7 s | none |
| [six machines](#six-machines), build `e1af6e9` | 370,322 | 121 ms | **228 ms** | | 6.2 s | **`latency`** |

With seed 8, one `stat` returned an old size while its own mount truncated the file. That bug is fixed in the later builds.
This workload leaves only small repairs; the scenarios of [repair.md](../docs/repair.md#figures) have large ones under heavy load.

## Growth

These runs used builds at `-O1`, on 32 shared cores with a load average of 80 to 230, so **they say nothing about the time limits**.

| run | result |
|---|---|
| `run-growth small`, three runs | passed |
| `run-growth full` | **Failed**, in one run without the final `fsck`. 3.7 million calls broke no promise about data or names. But the checker expects `unavailable` while a drained set has no quorum, where `status` says `degraded` (21 times). 601 calls took over 200 ms, on an overloaded machine. |
| `bench/scenarios growth small` | 2 sets grew to 3 in 5.6 s. The new set took exactly its share, and no set was more than 2% off. |
| `bench/scenarios growth full` | 80 sets with 100,000 files and 1.6 GB grew to 100 in 11 s, and released their slots in 9 s more. No call of the load failed, and `fsck` was clean. The slowest call took 2.8 s, and 2.5 s before the growth. The run ended before it had measured the balance of bytes and read the files. |

## Six machines

At `e1af6e9`, two sets ran on three machines, and three more each had a mount, 4 clients and a holder, for 190 s. Each had 8 cores, and traffic went
through user-space tunnels. The check used `--assert-latency` and `--clock-offset 0.14`, because the recorders' clocks differed by a measured 128 ms.

| fault | `kind` |
|---|---|
| One server machine is cut off, loses power, or loses power and its disk | `server` |
| All server machines lose power for 10 s | `quorum`, `outage` |

A run at `7ac97bc` also had one-way partitions, frozen machines and jumps of wall clocks; its only failed check was `latency`.

## The time to a refusal

1,024 C++ threads call `mknod` in one directory of one mount, with two servers of a set killed. The figures are the longest call that started
7.5 s or more into the outage, in each run, at a load average above 70 on 32 cores. The promise is a second.

| the set without a quorum holds | seconds |
|---|---|
| the directory; the refusals overlap | 0.035 |
| only the names; the calls queue on the directory's kernel lock, a [known issue](../docs/known-issues.md) | 0.35, 0.78 |

## The last check of 0.3.0

The check was model-run, independently of the code's authors. [Verification](../docs/verification.md#results-of-release-030) has the table of results. Further runs, none with a loss or a wrong answer:

| run | build | load average | calls | missed time limits |
|---|---|---|---|---|
| `run full --features --seed 2 --duration 200` | `eba3e0b7` | 154 | 550,866 | `latency`: 59, up to 833 ms |
| `run-growth small --features --seed 3`, with both mount options | `eba3e0b7` | 158 | 58,593 | not asserted |
| `run full --features --seed 4 --duration 120` | `fe5a622c`, `-O1` | 176 | 353,366 | `latency`: 112, up to 851 ms |
| `run full --features --seed 5 --duration 150` | the same | 286 | 368,830 | `latency`: 71, up to 618 ms |

The first run with `buffered_writes` failed `availability` nine times. The four printed calls were a `close` that reported a write's failure in an earlier outage, which is documented, so the record now marks such descriptors.
A separate load read files from other mounts while they grew in pieces, under faults and slot moves. In six runs, each read was a prefix of the written bytes, with everything acknowledged.

### The 21 answers of `status`

The checker expected `unavailable` whenever two servers of a set were stopped, but a set without slots is documented as at worst `degraded`. Which of the two is wrong depends on whether calls fail. Two servers of a drained set were
stopped three times for 12 s under the recorded load, with 1,028, 11 and no slots left to release. None of 72,232 calls had an error of availability, so `status` was right.

The check now allows no error while such a set is stopped, which is stricter than before. It asks for the set's slots after the restart, because a count from before the stop can be outdated. If the last slot leaves between the restart and that question,
`degraded` is accepted for that one outage. The two later `full` runs did not stop only a drained set, so the three stops above are the evidence for this case.

### A quota after a restart

One mount wrote files of 100 kB into projects with a limit of 2 MB, four projects at a time, with 30 ms between files. The manual allows 21 files.

| faults | build | projects with more than 21 files, of 150 | most files |
|---|---|---|---|
| one server of each set is killed for 3 s, every 6 s | before `81aac182` | 5 | 34 |
| the same | `eba3e0b7` | 8 | 34 |
| a set is added and one is drained | before `81aac182` | 0 | |
| both | the same | 1 | 24 |

Restarts of a single set's server at a fixed point of the fill gave none in 45 trials. These runs did not prove a cause. `MeasureAllowance` replaces the client's allowance with a count from one replica, which may lag by a second, and so lack the client's own writes.
It also counts a set that does not answer within a second as empty, but that would admit about 40 files, and the first case took 0.9 s in all. [Both causes were later reproduced and fixed](bugs/quota-exceeded-during-restarts.md).

### A late refusal during a move

In `run-growth full`, set 3 lost its quorum while a slot moved to it. Calls on that slot waited 5.7 to 6.1 s for their refusal, although their mounts had already seen the set's outage for 5 s. A listing that had queued behind such a call then began
its own wait, and five calls were still waiting after 8 s, when the set returned. The outage of a closed slot seems to be timed apart from that of the set.

### The scripts of earlier bugs

138 scripts reproduce the bugs that were found in `8e6d415`. On `eba3e0b7`:

| count | result |
|---|---|
| 117 | pass |
| 8 | pass once they follow the present procedures (`--destroyed-server`, starting a silent peer), have a longer timeout for their set-up, or do not wait for their job's exit |
| 5 | show known issues: the owner after `chown`, a bind-mounted file, `flock` on a directory, a mount killed with its notifier, and a rebuild that resends blobs |
| 3 | expect a directory's link count to be other than 1 |
| 1 | stops at the refusal of `server recover`, which is its fix |
| 3 | have no verdict, because their set-up no longer loses a key (two) or needs a handover |
| 1 | was skipped, because it needs the previous release |

Eleven scripts about full disks, adoption and recovery also pass on the build from before `81aac182`.

### Repetitions after the last fixes

The same seven runs were repeated on each build: pjdfstest, fsx, three promise checks with `--features`, and two loads of frames in pieces. None lost data or gave a wrong answer.

| build | load average | calls of `run full` | above 200 ms | slowest, ms | fsx operations |
|---|---|---|---|---|---|
| `-O1`, before `81aac182` | over 120 | 753,768 | 112 | 507 | 133,312 |
| `77eba542` | 138 | 891,759 | 374 | 795 | 141,381 |
| `8059ed7b` | 106 | 848,180 | 266 | 819 | 160,437 |
