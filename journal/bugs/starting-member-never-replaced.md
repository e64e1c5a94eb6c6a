# A member that could not open connections was never replaced

**Found by** an independent model-run test of spares and membership.

**Symptom.** It stayed `starting` beside a free spare.

**Cause.** Any answered hello counted as presence.

**Fix.** A member also counts as absent while it reports that it reaches neither of its two voting peers.

**Test.** `ClaimTest.AMemberThatReachesNoPeerIsReplaced`.

**Cost.** None.
