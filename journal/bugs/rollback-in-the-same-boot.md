# The page cache was the only evidence of a detached disk

**Found by** independent model-run tests of lost-writes-beside-lagging-peer.md. With server 2 behind and server 1 down:

| server 0 | result |
|---|---|
| lost confirmed writes on a detached disk, which `rsync` copied before the start | it voted, and a read returned the old bytes |
| lost the mark of the lagging peer together with those writes | the same |
| was rolled back to the image of a shutdown | the same |
| crashed with an intact disk, and the kernel evicted its watermark | it waited for server 1 without end, which the previous release did not |
| was adopted, and its disk was mounted again | the same wait |

**Cause.** All evidence was on the disk that went back, or in its page cache, which any reader fills and any eviction empties. The offline commands also left the watermark of a crashed server.

**Fix.** The position of each durable batch is also stored, before its acknowledgment, in a file in `/dev/shm`. A log that ends below it has lost confirmed writes. The store then counts as a copy: it is
rebuilt once both peers vote, unless an operator adopts it. That finding is stored in the watermark, so it outlasts a reboot. A log that reaches the position is intact, whatever the page cache holds. The offline commands seal the log.

restart-wait.md rejected `/dev/shm` as the only location. As a second one it need not survive a reboot, and a file without content costs an inode until then.

**Rejected on paper.** The inode number of the file system's directory in `/sys/fs` shows each new mount, but not whether writes were lost, so an intact disk would still wait for a dead peer.

**Tests.** `test_detached_disk_that_was_copied_before_the_start_does_not_vote` and `test_evicted_watermark_does_not_make_a_server_wait_for_a_dead_peer` failed on real processes without the fix.
Also `DetachedDiskThatLostTheLaggingPeerMarkDoesNotVote`, `RollbackToAShutdownOfTheSameBootDoesNotVote`, `RollbackInTheSameBootIsStaleUnlessAccepted` and `test_offline_command_leaves_a_final_watermark`.
A shutdown of all three file systems under load without a flush, 25 times each on ext4 and XFS, was never taken for a rollback.

**What remains.** If `/dev/shm` is emptied within a boot, as in a new container, the page cache decides as before, with both errors (the two `KnownIssue...WithoutAVolatileWatermark...` tests).

After a reboot no rule can detect the loss. Take two runs in which server 2 stops first:

1. Servers 0 and 1 acknowledge a write. The power fails, the disk of server 0 loses that write, and server 1 starts late.
2. There is no write. The power fails, and the disk of server 1 is dead.

Servers 0 and 2 have the same bytes on their disks in both runs, and receive the same messages until server 1 starts. They therefore act alike. In run 2 they must vote without an operator,
so they vote in run 1 too, for any start of server 1 that is late enough. The same holds with a shutdown and a rollback to its image in place of the power cut, and for a last batch that is torn in run 2 and
damaged in run 1. Only storage that keeps confirmed writes, or a third acknowledgment of each write, separates the runs; the latter stops writes while any server is down.

**Cost.** One `ftruncate` on tmpfs for each batch, on the event loop; its time was not measured. A disk that has lost only an empty batch is rebuilt too, and beside a dead peer needs `server adopt`.
So does a rollback of all three disks in one boot.
