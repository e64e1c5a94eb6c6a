# Two machines that ran as one server superseded each other

**Found by** an earlier model-run review; an independent model-run test then showed it on real processes.

**Symptom.** The set entered four epochs a second, and both disks filled with stores that were set aside.

**Cause.** A server with an empty disk claimed its index without asking whether the member was alive.

**Fix.** It waits, and logs an error, while a voting peer reaches the member.

**Test.** `ClaimTest.ASecondMachineDoesNotSupersedeARunningMember`.

**Cost.** A server that restarts at once on an empty disk joins up to a second later.
