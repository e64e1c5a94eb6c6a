# An adopted set with two voters did not await `repair`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one machine dead, other sets deleted files whose revived name was removed. `repair` succeeded, but the pair never freed space. A running spare that knew a later epoch never joined it.

**Cause.** The mark was proposed together with the jump of the epoch, which needs all three members.

**Fix.** Two members choose the mark in the next epoch, and `repair` waits for a voter whose mark is pending. A free spare restarts its survey if, for 5 s, a set votes although no server reports the membership that the spare knows.
Letting a pair jump was rejected: it would retire a late member that has newer data.

**Test.** `AnAdoptedPairAwaitsRepairAndThenDeletesFiles`, `RepairWaitsForTheMarkOfAnAdoptedMember`, `test_running_spare_joins_a_restored_pair`. **Cost.** One field in the status. The mark and `repair` advance an adopted pair by one epoch each, so a late member that is at most two epochs ahead no longer supersedes it.
