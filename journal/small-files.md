# Fewer round trips for small files

**Problem.** Through a mount, a publish, a small read and `rm -r` had each become slower with successive fixes, and nothing counted their requests.

## Where the requests went

The counters of a mount (`system.mendfs.counters`), in one run with 300 files of 4 KiB on two sets. Requests include the settling and the reports of open files.

| for one file | kernel requests | server requests: `c68881f` | after | cause of the cost in `c68881f` |
|---|---|---|---|---|
| publish, predicted name | 9.3 | 26.1 | 22.1 | The lookup of the source reads the entry and the inode that the mount has just written. |
| publish, unrelated name | 9.3 | 29.2 | 25.2 | The same. |
| its unlink | 2.2 | 21.6 | 24.0 | The fix of the link count added a prepare and an accept of the inode to the call. |
| open, read, close | 5.2 | 8.0 | 7.1 | Four serial rounds: entry, inode, report, bytes. The report came with the fix for frozen mounts. |
| `rsync -a` | 24.2 | 67.5 | 35.4 | Nine lookups and four getattrs, most of them of the new file. |
| `rm -r` | 2.1 | 23.6 | 25.5 | As the unlink. |

`857a52e` was not measured. `simulation_small_file_test.cc` now holds the round trips and the requests, and `test_client_counters.py` the kernel's requests.

## What each change gained

Each acts on other calls, so the counts separate them. Rates are for all together.

| change | gain | cost |
|---|---|---|
| A lease for the creator, granted with its accepts | 1 round of 6 and 4 requests for a publish; 32 requests for a file of rsync | A dead creator delays a change of its new file by 50 ms. On a contended name, 3 releases. |
| A lookup brings the inode | 1 round and 2 requests, if both keys are on one set | The replica decodes the entry. |
| `open` reads the inode and a small file's bytes beside the report | 1 round, or 2 for a file without a lease | One needless read of up to 64 KiB if the program reads nothing. |
| An unlink announces itself, as a rename does | 2 rounds, one of them to disk: `rm -r` takes 1.2 round trips a file | 3 more requests. |
| Only half-expired leases are renewed beside another | Not measured again. A prototype saved 6% of the servers' CPU with 100 directories. | |

Three alternating runs of `bench/compare.py` on an idle machine with 32 cores, against `8c823f1`. The host took CPU time away in the second run after the change and in the third before it.

| per s | before | after | goal |
|---|---|---|---|
| 4 KiB, one thread | 335, 305, 318 | 352, 326, 305 | 585 |
| 64 threads | 4,402; 4,127; 2,313 | 4,511; 3,135; 4,480 | 11,340 |
| the same with unrelated names and Zipf directories | 2,433; 2,000; 865 | 2,227; 1,772; 2,074 | 8,520 |
| open, read, close | 645, 623, 580 | 890, 972, 817 | 2,070 |
| `rm -r` | 759, 649, 575 | 1,082; 1,098; 1,007 | 1,607 |
| 20 racers and 8 readers | 840, 749, 635 | 772, 831, 785 | 1,250 |

Only the reads and `rm -r` gain beyond the noise. The creator's lease does not show in a publish, as [its upper bound of 5%](mount-speed.md) had predicted. It is kept for programs that set attributes by name.

## Why the goals are missed

- **One thread** waits for three durable rounds, one for each call that must be acknowledged, two rounds in memory and nine kernel requests. Only the two lookups of absent names are not forced by the guarantees.
- **64 threads and the racers** wait for the kernel's lock of the directory, which a create and a rename hold through their lookups and their durable round. Zipf directories halve the rate for that reason.
- **A read** has one round in memory and one to disk left, and five kernel requests. **`rm -r`** has one durable round, beside which three other keys are written to the same disk.
- **30 requests** for a publish and its unlink need fewer registers. They take eight accepts of three requests each, before any read, report or release.
- **`no_leases`** takes 21 kernel requests and 74 server requests for a publish at depth 2. Each permission check of a directory is a round, and so is the mount's own check before each lookup.

## Rejected

| option | reason |
|---|---|
| `open` does not wait for its report, and the first read does. | It weakens the guarantee for a descriptor that has not read yet, and saves only the kernel request between the two. |
| The report starts at the lookup. | Each `stat` would be three durable writes. |
| An unlink in `rm -r` settles later. | Another mount's `fstat` would see the old count. The announcement costs no round and keeps it right. |
| Any accept of the holder ends its lease. | An accept with an unknown outcome could arrive after a later grant. The lease therefore names its version and author, and only a successor of that version ends it. |
| An accept on the bulk connection gets a lease. | An earlier release, on the control connection, could arrive after it. |
| Without leases, read the directory and the entry at once. | A caller could find a name that was removed before it was allowed to search the directory. |

## Polling

The same three runs, each value one run. CPU is in ms for a publish, for all 12 servers and all 4 mounts.

| polling | one thread, per s | at 1,250 a second: server CPU | mount CPU |
|---|---|---|---|
| both | 312, 330, 372 | 5.3, 5.2, 5.3 | 2.5, 2.5, 2.4 |
| servers only | 284, 285, 349 | 5.4, 5.5, 5.3 | 1.3, 1.3, 1.2 |
| neither | 261, 241, 254 | 2.9, 2.3, 2.4 | 1.6, 1.5, 1.4 |

Both stay on by default, and `server_polling` and `mount_polling` turn them off. A mount's polling costs 1.2 ms for a publish and gains about 10% for one thread.
Spread over 4,000 render nodes, 1,250 publishes a second make that 0.04% of one core on each (computed). It happens while the caller waits, and stops for 200 ms once another thread wants the core.
The servers' polling costs 3.5 cores in all at that rate, and gains about 20%. It is worth turning off where servers share machines with other work.

## The announcement of an unlink cost a busy set its margin

`RestartBlocksNoCallFor200Milliseconds` failed with a call of 2,331 ms. Three more requests in about 49 sufficed: at the end of a catch-up, settling took over 3 s, the servers took the changes over, and the set collapsed.
The test ran with its start shifted by multiples of 137 ms. Runs that were stopped early had covered about half of it.

| an unlink is announced | slowest call of each run, ms |
|---|---|
| always | 2,331; 388; 136 (stopped early) |
| never | under 100 in four runs (stopped early) |
| unless the set has a queue or a replica that is catching up | 674; under 100 in three runs (stopped early) |
| **the same, and only while the directory has unsettled changes of this client and the file has none** | 77; 186; 99 |

The last rule keeps the round trips of `rm -r`. Its rate was measured before this change.
