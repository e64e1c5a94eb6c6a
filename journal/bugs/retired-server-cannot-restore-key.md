# Lost keys stayed lost although the retired server had them

**Found by** an earlier model-run review; an independent model-run test then showed it on real processes.

**Symptom.** A peer lost keys to a damaged index, a spare replaced the silent third server, and that server returned intact. 6 to 13 of 400 files gave EROFS for ever.

**Cause.** A handover was possible only before the spare voted.

**Fix.** A voter has never voted on the lost keys that it inherited as a learner, so it takes over the predecessor's records of those keys at any time. Meanwhile it drops no tombstone, which an old record could otherwise outlive, and the retired server does not rejoin, which would discard its records. Not replacing a member while keys are lost was rejected: it leaves the whole set with two copies.

**Test.** `RetiredServerTest.RestoresALostKeyAfterItsSuccessorVotes`.

**Cost.** A store counter. If the successor's own index is damaged meanwhile, it no longer knows which keys it inherited, and takes over none.
