# The last readers of a shared lock kept that of a dead one

- **Found by:** the project's own review.
- **Symptom:** One of 12 readers died, and ten closed. When the last closed 30 s later, a writer still had to wait 10 s.
- **Cause:** A joined holder only counts its members, so each live member's renewal also renewed the dead one.
- **Fix:** A member whose renewal finds fewer than eight holders, and at most 32 members, moves to a holder of its own. The joined holder then expires.
- **Test:** `ADeadMemberExpiresBesideLiveOnes`, an expected failure until now.
- **Cost:** One more write for each member that moves.
- **Left:** Many readers that close together: `KnownIssueADeadMemberExpiresBesideManyLiveOnes`. To notice one death among thousands, each member would have to write periodically,
  which joining exists to avoid. That was not tried.
