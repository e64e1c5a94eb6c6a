# After a power cut, a server waited for a barrier that its peers could not pass

**Found by** an independent model-run test of the servers.

**Symptom.** A server with an incomplete log stays `starting` in two cases. Nothing is lost.

1. Its two peers vote, but cannot reach each other. Clients that reach only one of them get EROFS until the link returns, or one peer is stopped.
2. One peer holds an undecided write whose blob is damaged. That file is unreadable. A server with an empty disk stays `rebuilding` in the same way.

**Cause.** The server may have lost a write that only one peer shares, so it waits until the peers agree (`heal/incomplete_log`). In the first case they cannot compare
their records. In the second, only three promises can prove that the write was never chosen.

**Fix.** A timeout would bring back the loss that the wait prevents. If a barrier still fails after 5 s, the starting server scans both peers, and rewrites through them each key on which they differ and one is ahead of it.
If neither peer has the blobs of such a version, the server lists the key as lost and votes on all others. A learner does the same for a disputed key.

**Rejected.** A request for the peers' pending keys would avoid the scan, but changes the wire format for a rare case.

**Tests.** `SetResumesAfterAPowerCutBesidePartitionedPeers` and `DamagedUndecidedWriteDoesNotBlockAnAdmission` were the expected failures. Also `ServerRepairsANewDirectoryOfPartitionedPeers` and `DamagedUndecidedWriteDoesNotBlockARebuild`.
`ServerWaitsForPeersThatCannotReachEachOtherWithoutATimeout` required the hang. Its successor, `ServerRepairsPeersThatCannotReachEachOtherBeforeItVotes`, kills the only holder of a lost write when the server votes, and reads that write.

**What remains.** The damaged file stays blocked until `server recover-keys` (`KnownIssueDamagedUndecidedWriteDoesNotBlockItsFile`). The disks are the same whether the write was never acknowledged, or was acknowledged
with a vote that the server has lost. Reverting it returns older data in the second case. Choosing it without its bytes destroys the confirmed bytes under it in the first.

**Cost.** One scan of all records of both peers, at repair priority. Its time on a large set was not measured. A membership proposal that one partitioned peer has accepted still keeps the server waiting.
