# The last readers of a shared lock kept that of a dead one

- **Found by:** the project's own review.
- **Symptom:** One of 12 readers died, and ten closed. When the last closed 30 s later, a writer still had to wait 10 s.
- **Cause:** A joined holder only counts its members, so each live member's renewal also renewed the dead one.
- **Fix:** A member whose renewal finds fewer than eight holders, and at most 32 members, moves to a holder of its own. The joined holder then expires.
- **Test:** `ADeadMemberExpiresBesideLiveOnes`, an expected failure until now.
- **Cost:** One more write for each member that moves.
- **Left:** Many readers that close together: `KnownIssueADeadMemberExpiresBesideManyLiveOnes`. To notice one death among thousands, each member would have to write periodically,
  which joining exists to avoid.
- **Attempt.** Every 4 s of the logical clock, each member took the lock again on a new holder, checked that the old one still existed, switched its grant, and left the old one, all in batches.
  That test, the 27 other tests of shared locks and herds, and 1,500 seeds with `--locks` passed. In the simulator, 100 idle readers sent 604 requests a second instead of 303. It was not run on real processes.
  It was left out for a race that reading the code showed: an update whose prepare precedes the new holder, and whose mutator runs after the switch, takes the live lock for evicted.
  That would give a live reader `EIO`, in exchange for a writer's delay of 10 s after a death. The switch must first be ordered after the session's running rounds, without a turn for each member.
