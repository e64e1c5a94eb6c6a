# Servers with damaged indexes waited for each other

**Found by** an independent model-run test of the operator's tools. After a joint restart with one flipped bit in a different index block of each running server, the set never had a quorum again.

**Cause.** A server votes only after a peer has listed the keys of its lost ranges, and only a voting peer answered that scan.

**Fix.** `ScanLostRangeRequest` is also answered by a replica that is starting, for a range that overlaps none of its own unlisted ones. Each range can be listed by another peer.
That is safe because a key without a pending mark was confirmed by the peer with a log position, and the asking replica checks the peer's log against that position.
The records themselves are still taken only from voters. Until then the keys are refused.

**Test.** `ServersWithDamagedIndexesRestoreEachOther`: two servers, three, and three of which each pair has lost a common record. It fails if `CanListKeys` accepts only voting peers.

**Cost.** One new request, which is sent only to a peer that is starting. If all running servers have lost the same range, the set still waits for the third.
