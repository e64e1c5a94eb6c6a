# A disk that had lost confirmed writes voted with its old state

**Found by** a model-run review (restart-wait.md), and shown by an independent model-run test: server 2 was down, the disk of server 0 returned to its image of a moment before an append, and
servers 0 and 2 served the file without it. Server 0 logged nothing.

**Cause.** The watermark went back with the log, and the boot id still matched.

**Fix.** A watermark of this boot that is not in the page cache shows that the file system was mounted again. Each replica also stores which peer has lagged while the other one voted.
With both facts, the server waits for that other peer without a timeout, until it votes or answers without its store.

**Attempts that failed.**

- *The mount id in the boot id.* The package's unit gives each start a new mount namespace, so every crash counted, as an independent model-run test showed.
- *The same wait after every power cut.* 10 of 1,505 simulator seeds never ended. In three that I traced, and in one regression seed, the cause was this wait or the peers' barrier: after a power cut the
  one holder's machine was dead for good, or a peer's lost keys needed the waiting server's vote. The former is a power cut with one dead disk, which must end without an operator. The barrier now ends for the latter.

**What remains, and why no rule closes it.** If a disk loses confirmed writes in a power cut, or returns to the image of a shutdown, its store and the lagging peer's equal those of a run
without these writes. There the third disk may be dead, and the two must vote. Both cases have a `KnownIssue` test. A program that reads the watermark between the new mount and the start also hides the detachment.
An independent model-run test of this fix showed a third case: the lost writes can include the mark of the lagging peer, which is in the same log and is set up to 0.5 s after that peer's failure. See detached-disk-without-mark.md.
See also interrupted-start-hides-detachment.md. Since rollback-in-the-same-boot.md, all of this applies only without the volatile watermark.

**Tests.** `IncompleteLogTest`, `test_server_with_a_detached_disk_waits_for_the_other_holder`.

**Cost.** A set is unavailable while such a server waits. An eviction of the page after a crash causes the same wait, even if the lagging peer has caught up since. If the holder is dead, that needs an operator,
which the previous release did not (`KnownIssueServerWithoutAVolatileWatermarkWaitsForADeadPeer`). To end it, the lagging peer would have to store when it last caught up with the holder.
