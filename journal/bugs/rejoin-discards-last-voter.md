# A server that replaced its own dead learner discarded its records

**Found by** a model-run test of the handover.

**Symptom.** The set stopped if a peer failed during the copy that followed.

**Cause.** Every rejoin discarded the records, also if no successor had voted.

**Fix.** The server first asks both peers, in the new epoch, for the last voter at its index. If both name its store, and it passes the checks of a handover, it continues as after a restart.

**Test.** `RetiredServerTest.AServerThatReplacesItsDeadLearnerKeepsItsRecords`. **Cost.** Two round trips. Without both answers it still discards them.
