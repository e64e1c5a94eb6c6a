# `single_copy_bytes` was no upper bound

**Found by** an independent model-run test of the servers.

**Symptom.** Two members each lacked another file of 32 MiB when the third died. `status` said "at most 33.6 MB", and 67.1 MB had one copy.

**Cause.** The figure was the median of the three backlogs, which assumes that the smaller backlog is part of the larger one.

**Fix.** It is the sum of the two smallest, up to what the voting members store.

**Test.** `HealthTest.TwoMembersMayLackDifferentFiles` failed without it. **Cost.** None.
