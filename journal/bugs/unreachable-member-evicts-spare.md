# A server that accepted no connections evicted its successor again and again

**Found by** an independent model-run test of spares and membership.

**Symptom.** The spare copied for about a second in each `replace_after_seconds`, so the set never had three copies.

**Cause.** The server took its outgoing requests as proof that it was back, while its peers judged by their connections to it.

**Fix.** Before any claim of another server's index, both peers must connect to the claimant. The first version left out an operator's claim, which a test of this fix found.

**Test.** `ClaimTest.AServerThatAcceptsNoConnectionsDoesNotEvictItsSuccessor` and `ASpareThatAPeerCannotReachRefusesAnOperator`.

**Cost.** Two round trips before a claim.
