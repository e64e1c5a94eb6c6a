# `heal wait` did not return beside racing renames that one server missed

**Found by** an independent model-run test of the servers.

**Symptom.** Clients that could not reach one server raced on eight names, on a busy machine. `heal wait` timed out after 65 s in 5 of 5 runs, although all servers voted.

**Cause.** On a slow set the healer does not repair a key that has just changed, because the accept may still wait in the peer's queue. A contended key has always just changed, and a barrier needs one sweep that leaves no key.

**Fix.** A barrier asks the peer for the version that it has reported until that time has passed, and then repairs what is left. Background sweeps are unchanged.

**Test.** `ContendedBarrierTest.HealWaitReturnsBesideRacersThatCannotReachOneServer`: the wait took 30 s without the fix and 3 s with it. Its limit is 10 s.

**Cost.** During a barrier, one more Paxos round for each such key.
