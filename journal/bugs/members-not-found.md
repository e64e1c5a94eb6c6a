# Clients did not find a healthy set after replacements

**Found by** an independent model-run test of spares and membership, and one of the commands.

**Symptom.** A file without spares gave EROFS although it listed two voters. So did the current file, beside a replaced server that did not know it. After a long outage a call resumed 12 s after the quorum.

**Cause.** The search ran only if the file had spares, and only if all three known members failed. Its pause grew to 32 s.

**Fix.** It runs whenever the set has no quorum, and at once asks a member that has refused its index. While no member answers, it retries after 0.5 s the servers that have not answered; that costs the running ones nothing.

**Test.** `MemberDiscoveryTest`, one test for each symptom.

**Cost.** Clusters without spares now search in an outage too. A host that drops packets still prolongs each pass by 2 s.
