# A replaced file's link count lagged behind the rename

**Found by** an independent model-run test, with [the same lag after an unlink](bug-link-count-lags-behind-unlink.md).

**Symptom.** Right after a rename over a file, `fstat` on another mount returned the old link count for about 20 ms.

**Cause.** The rename left the replaced inode to the settling in the background, unless it had seen the file locked. An inode does not know its names, so a reader could not find the receipt.

## Options

| option | result |
|---|---|
| Flush the settle queue, as unlink does. | Right counts, but calls of up to 122 ms in `HungDiskLatencyTest` (limit 40 ms), and 230 ms beside a frozen server (limit 200 ms). |
| Prepare the inode beside the commit, and always wait for the removal of the link. | Right counts. Two cases of that test took 61 and 71 ms then, in creates and listings. One more round to disk in the main job. |
| Wait only if a replica reports the file as open, or it has a second link. | Not built, because it is wrong. A descriptor with `O_PATH` and a library call by file id are never reported. An `open` whose lookup precedes the commit can report after the check, wherever that is placed. |
| A durable intent on the replaced inode, beside the commit. | Not built. It needs a prepare first, and a third accept on the inode for each frame. |
| **Chosen: an announcement in the replicas' memory.** | Below. |

## Design

Beside its commit, a rename tells all three replicas of the replaced inode which entry will decide its last link. A replica that accepts that adds the entry's key to its replies to reads, and grants no lease.
`GetAttributes` then reads that entry, applies the receipt if there is one, and reads the inode again. So the observer pays, and only if there is one.

A replica refuses if another client has the file open, if it has a lease, or if it has a second link. The rename then waits for the removal, as it does if one of the three has not answered by the end of the commit.
These are the cases that must survive restarts of the servers, and for a lease the reader would ask nobody. All three must accept, so that every read quorum still has the announcement after one restart.
A replica drops it when it stores the removal, or after 30 s.

**What can still lag.** The count stays old until a server has settled the receipt if the inode's set has no quorum during the rename, which succeeds nevertheless, like an unlink.
For an observer that no replica knew of, it also does if the renaming client dies within 20 ms *and* two replicas of the inode restart, or the entry's set then has no quorum for 30 s.

**A side effect.** The link is now often gone between another mount's lookup and its next request. With the second option, beside a publisher, 6 of 391 calls of `link` on the name gave `ENOENT`, and 4 calls of `stat` the link count 0.
That was the reason to drop it. But ext4 does both: of 117,324 calls each beside a rename loop, 46,372 gave `ENOENT` and 53 a count of 0. The guarantees now allow it.

**Tests.** `ReplacedFileObserverTest`, `ReplacedFileTest` (with the removal of each of the three rules), `HolderSeesTheLinkCountAfterARenameOverAnUnlockedFile`, and `test_replaced_file.py` on two mounts.

## Cost

Three small messages for each rename over a file. The prepare of the replaced inode only moves forward from the settling.

| simulator, at production timing | before | after |
|---|---|---|
| one publisher onto one name: create, write and rename, µs (`UnobservedFileAddsNoRoundToThePublish`; "before" disables the wait) | 1,263 | 1,260 |
| the same if another client has the replaced file open | 1,263 | 1,688 |
| 20 racers, publishes/s and longest call (`SimulatedContentionTest.RenamesOntoOneName`) | 1,704, 13 ms | 1,700, 12 ms |
| the same with a server frozen for 0.4 s | 1,637, 31 ms | 1,571, 43 ms |
| the same with a server killed | 1,667, 14 ms | 1,613, 14 ms |
| 20 racers in a sticky directory | 1,067, 19 ms | 1,059, 21 ms |

The longest call in the 15 cases of `HungDiskLatencyTest.NoCallWaitsForTheServer` took 33 ms, against the limit of 40.
A mount reports a new file as open until up to a second after its close, so racers on different mounts usually take the wait.

`mendfs bench publish --directories 1 --raced-share 1 --duration 3` on one set, in three alternating runs each, on 32 cores with a load average of 34 to 86. That noise exceeds any difference.

| publishes/s | 0.2.2 | after |
|---|---|---|
| `--clients 1` | 88, 167, 93 | 105, 121, 103 |
| `--clients 1 --publish-file` | 372, 338, 130 | 179, 145, 157 |
| `--clients 20 --sessions 20` | 306, 279, 257 | 316, 260, 283 |
