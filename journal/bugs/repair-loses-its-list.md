# An interrupted `repair` lost the list of the names that it had removed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a signal, 14 or 15 of 15 removed names were in no output. With a full disk, it printed nothing and exited with 0.

**Cause.** The lines were buffered and unchecked, and the changes did not wait for them.

**Fix.** Each line is flushed before its change. After a failed write the command changes nothing more, and fails.

**Test.** `test_repair_removes_no_name_that_it_cannot_report`. **Cost.** A slow reader slows the repair.
