# Another set stopped the learner of an adopted pair

**Found by** an independent model-run review of old-replicas-serve-while-set-is-down.md, and then shown in the simulator and on real processes.

**Symptom.** A set was recovered, and later two of its servers returned to backups from before that. The third started on an empty disk at an address that the recovery had declared lost. It joined the set, stopped, and never voted.

**Cause.** The other sets keep sending the recovered membership to that address. A replica ignores it below the minimum epoch of an adoption, but a learner gets the adoptions only with its first hello.

**Fix.** A learner ignores a relayed membership until it has a peer's header. A learner that is itself lost is still stopped in time: it copies only after such a header, and then waits one lease, in which each sender repeats the membership four times.

**Tests.** `AnotherSetDoesNotStopTheLearnerOfAnAdoptedPair`. `RelayedHeadersHaveAnInvalidClock` covers the earlier fix for mixed versions. Each fails without its fix. **Cost.** None.

**Limit.** An adoption by release 0.2.0 has no record that the learner could get.
