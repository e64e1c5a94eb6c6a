# A detached disk that had lost the mark of its lagging peer voted

**Found by** an independent model-run test of lost-writes-beside-lagging-peer.md. Without a volatile watermark, server 0 lost a write and the mark that server 2 lagged. With server 1 down, a read returned the old bytes.

**Cause.** Only that mark made a detached disk wait, and it is in the log that the disk may have lost.

**Fix.** A detached disk waits for both peers. The marks now serve only the server's log.

**A mistake on the way.** The first version trusted a mark that was present. An independent model-run test moved the outage to the other peer within the lost writes, and read the old bytes (`DetachedDiskDoesNotTrustAnOutdatedMarkOfALaggingPeer`).

**Test.** `DetachedDiskWithoutAVolatileWatermarkOrAMarkWaitsForBothPeers` has the scenario of the former expected failure.

**What remains.** If a program reads the watermark between the new mount and the start, nothing shows the detachment (`KnownIssueDetachedDiskWithoutAVolatileWatermarkVotesWithoutItsWrites`). The disk, the page cache and
`/dev/shm` then equal those of an intact server whose container was killed, which must vote beside a dead peer. The argument of rollback-in-the-same-boot.md applies.

**Cost.** After a crash, an emptied `/dev/shm` and an eviction of the watermark, a server now waits for any dead peer. That needs an operator, as docs/operations.md describes.
No rule ends that wait safely (`KnownIssueServerWithoutAVolatileWatermarkWaitsForADeadPeer`). The intact server has the same disk, page cache and `/dev/shm` as one whose detached disk has lost a write that only the silent peer shares.
The other peer has never heard of that write, so a record of when it last caught up, which lost-writes-beside-lagging-peer.md proposed, is the same in both runs too. Kernel state that shows whether the file system was mounted again would separate them,
but only some file systems expose it, and a mistake there loses writes. It was not built.
