# An adopted disk that was mounted again waited for a dead peer

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A cleanly stopped server was copied and adopted, and its disk was mounted again. It stayed `starting` beside its only other member.

**Cause.** The offline commands did not seal the log, so the next start saw a crash and then a detached disk.

**Fix.** They seal it, like a server that stops, since the fix of [another rollback](rollback-in-the-same-boot.md).

**Test.** `test_adopted_disk_that_is_mounted_again_needs_no_third_server`. **Cost.** One sync.
