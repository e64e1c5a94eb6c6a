# After a power cut, a server can wait for a barrier that its peers cannot pass (open)

**Found by** an independent model-run test of the servers.

**Symptom.** A server with an incomplete log stays `starting` in two cases. Nothing is lost.

1. Its two peers vote, but cannot reach each other. Clients that reach only one of them get EROFS until the link returns, or one peer is stopped.
2. One peer holds an undecided write whose blob is damaged. That file is unreadable. A server with an empty disk stays `rebuilding` in the same way.

**Cause.** The server may have lost a write that only one peer shares, so it waits until the peers agree (`heal/incomplete_log`). In the first case they cannot compare
their records. In the second, only three promises can prove that the write was never chosen.

**Not fixed.** A timeout would bring back the loss that the wait prevents. For the first case, the starting server could list the peers' pending keys and repair them itself, since it reaches both.
That needs a new request, and was not tried.

**Tests.** `KnownIssueSetResumesAfterAPowerCutBesidePartitionedPeers`, `KnownIssueDamagedUndecidedWriteDoesNotBlockAnAdmission`.
