# `fsck` waited for a member that a spare had replaced

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A member died during `fsck`, and a spare took over. `fsck` still waited 75 s after the set was healthy, and would have failed after 30 minutes without a report.

**Cause.** The cursor retried one channel, and the command sent nothing to the other members, so it never learned the new epoch.

**Fix.** Each retry also pings the other two members.

**Test.** `FsckReplacementTest.ContinuesWithTheSuccessorOfADeadMember` failed without it. **Cost.** Two pings for each retry.
