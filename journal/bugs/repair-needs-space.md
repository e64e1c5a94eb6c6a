# On a full cluster, `repair` and the postponed deletions waited for each other

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a recovery, `repair` failed with ENOSPC, and removed files kept their space until it had succeeded.

**Cause.** `/lost+found` was an ordinary creation, which needs the whole reserve.

**Fix.** That creation may use the reserve, like the other changes of `repair`.

**Test.** `RepairLinksAFileOnAFullCluster`. **Cost.** None.
