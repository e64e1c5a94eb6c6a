# The documented `server adopt` after a rollback did not always restore the set

**Found by** an independent model-run test of rollback-in-the-same-boot.md. The adopted server became `damaged` again.

**Cause.** The surviving peer had seen a later state of that disk. Its refusal is right, and the manual omitted the case.

**Fix.** docs/operations.md names `server recover` on that peer, which restored the set in one run on real processes. The code is unchanged, and there is no new test.
