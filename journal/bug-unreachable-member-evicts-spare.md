# A server that accepted no connections evicted its successor again and again

**Found by** an independent model-run test of spares and membership.

**Symptom.** The spare copied for about a second in each `replace_after_seconds`, so the set never had three copies.

**Cause.** The server took its outgoing requests as proof that it was back, while its peers judged by their connections to it.

**Fix.** Before any automatic claim, both peers must connect to the claimant.

**Test.** `ClaimTest.AServerThatAcceptsNoConnectionsDoesNotEvictItsSuccessor`.

**Cost.** Two round trips before a claim.
