# A replaced file's link count lagged behind the rename

**Found by** an independent model-run test, with [the same lag after an unlink](link-count-lags-behind-unlink.md).

**Symptom.** Right after a rename over a file, `fstat` on another mount returned the old link count for about 20 ms.

**Cause.** The rename left the replaced inode to the settling in the background, unless it had seen the file locked. An inode does not know its names, so a reader could not find the receipt.

## Options

| option | result |
|---|---|
| Flush the settle queue, as unlink does. | Right counts, but calls of up to 122 ms in `HungDiskLatencyTest` (limit 40 ms), and 230 ms beside a frozen server (limit 200 ms). |
| Prepare the inode beside the commit, and always wait for the removal of the link. | Right counts. Two cases of that test took 61 and 71 ms then, in creates and listings. One more round to disk in the main job. |
| Wait only if a replica reports the file as open, or it has a second link. | Not built, because it is wrong. A descriptor with `O_PATH` and a library call by file id are never reported. An `open` whose lookup precedes the commit can report after the check, wherever that is placed. |
| A durable intent on the replaced inode, beside the commit. | Not built. It needs a prepare first, and a third accept on the inode for each frame. |
| An announcement in the memory of all three replicas, for 30 s. | Built first. The count was old if the renaming client died and two replicas restarted, or the entry's set was down for 30 s. |
| After a restart, a replica doubts every count until it has asked all other sets. | Not built. An inode does not know the sets of its names, and a mount cannot tell `fstat` from the permission check of a `read`, so one dead set would fail all calls on a restarted one. |
| A durable announcement on all three replicas. | A publish took 1,407 µs instead of 1,245: the third replica has a sync of delayed accepts in flight. |
| **Chosen: a durable announcement on two of the three.** | 1,284 µs in that run. Below. |

## Design

Beside its commit, a rename tells all three replicas of the replaced inode which entry will decide its last link. A replica that accepts that adds the entry's key to its replies to reads, and grants no lease.
`GetAttributes` then reads that entry, applies the receipt if there is one, and reads the inode again. So the observer pays, and only if there is one.

A replica refuses if another client has the file open, if it has a lease, or if it has a second link. The rename then waits for the removal, as it does if a replica is unresponsive, or two have not stored
the announcement 2 ms after the commit. Under a lease or by a second name the reader would follow no announcement, and an open file must not depend on the entry's set.

An announcement has no timeout. A sweep erases it once the replica's own version lacks the link *and is chosen*. After 3 s the replica instead fences the rename and applies its receipt, so no clock matters.
A learner, a handover and a replica whose log may be incomplete copy the announcements of their sources before they vote. Any other restart copies them from the peers that answer, for the case of a salvaged index.

The first design erased an announcement at any accept of an orphan. That accept need not be chosen, and can even be the delayed first accept of a `PublishFile`, from before the link.

### A salvage that drops the announcement

`LinkCountSurvivesTheSalvageOfItsAnnouncement` damages the row on one holder while the other is down and the third replica has missed it. The count was old until that holder returned or the entry's set settled the rename.
The receipt survives, so that can be fixed.

| option | fault |
|---|---|
| The salvaged replica votes only after the copy from both peers. | Beside a dead disk the set never regains its quorum, and `server recover` may then lose changes. |
| It votes, but refuses all inodes of files until that copy. | It does not know the inode of the lost row, so every file of the set fails. After a replacement of the other holder the copy is empty, and the count still old. |
| It asks every set for the unsettled receipts that displace its inodes, and refuses link counts until then. | Right, but it needs a reply that marks the count as unknown, and a mount needs the attributes for nearly every call anyway. |
| **Chosen: it asks every set for those receipts before it votes.** | One new request, and no change of a read. The replica stays out while any set has no quorum. A counter of the rows, which survives a salvage, limits that to real losses. |

A starting replica answers that request once its log is verified, so two sets that each have a dead disk and such a loss do not wait for each other. `server recover` ends the wait.
The first version waited for sets without slots, and could miss a receipt whose slot moved; a review found both. It now asks the owners of slots, and again each one that has gained a slot meanwhile. No test covers that.
A second review found a gap, not reproduced: the background fetch of the slot map could fail unnoticed, and a stale map then hid a new owner. A source now counts only once it has also sent its slot map, after its receipts.
`SalvagedReplicaDoesNotVoteWithoutTheSlotMapsOfItsSources` fails each such request, but moves no receipt. It also found that the listing evicted a key's state between loading and reading it, which could block the event loop on the disk.
An announcement could also be lost *before* its commit, which the receipts would then miss. So a client relies on an announcement only if its commit ends within one lease of it, and the replica reads the receipts a lease after its start.
The test of that rule shows only that a late commit waits, and not the whole interleaving.

### If the file's set has no quorum

The rename used to succeed, as did an unlink. But the client cannot tell a dead set from a partition. In a partition between {client, entry's set} and {observer, inode's set}, the observer's side receives the same messages
with and without the rename. So either the rename does not succeed, or that side answers no `fstat` while any set is silent. The rename and the unlink now wait for that set and give EROFS before their commit,
or EIO if it is lost during the commit. A mount already did the former, because the kernel's lookup of the target reads its inode. The library and the commands lose the ability to replace or remove such a name during the outage.

**A side effect.** The link is now often gone between another mount's lookup and its next request. With the second option, beside a publisher, 6 of 391 calls of `link` on the name gave `ENOENT`, and 4 calls of `stat` the link count 0.
That was the reason to drop it. But ext4 does both: of 117,324 calls each beside a rename loop, 46,372 gave `ENOENT` and 53 a count of 0. The guarantees now allow it.

**Tests.** `ReplacedFileObserverTest`, `ReplacedFileTest` and `RemoteReplacedFileTest` (with the removal of each of the six rules), `HolderSeesTheLinkCountAfterARenameOverAnUnlockedFile`, and `test_replaced_file.py` on two mounts.

## Cost

Three small messages for each rename over a file, and a small log write on each of those replicas. The prepare of the replaced inode only moves forward from the settling.
The tables below are those of the announcement in memory. With the durable one, `UnobservedFileAddsNoRoundToThePublish` gives 1,261 µs, against 1,243 without any wait and 1,701 for an open file.
The cost on real disks has not been measured. Removing the link of an unlink outside the settle queue lowered the peak rate of `SimulatedBottleneckTest` from 142 to 138 a second, so only a failed flush did that. An unlink now [announces itself too](../small-files.md).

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
