# Overwrites from several clients filled the third voter's disk, and `heal wait` never returned

**Found by** an independent model-run test of the servers.

**Symptom.** Four mounts overwrote random blocks of one file. Two servers held 62 MB, the third grew to 528 MB, and the set gave ENOSPC. `heal wait` timed out with "0 repairs pending".

**Cause.** An audit frees garbage, and passes a barrier, only if its version is chosen. A replica remembers that only for its current chain of successive versions. The third voter gets each client's accepts
in that client's own batch, so its chain breaks many times a second, and an audit of a fragmented file outlasts it. A quorum read afterwards returned a later version.

**Fix.** The audit is then repeated with the value that the quorum read returned, which is chosen. It frees only if the local record has reached that version.
A proof before the audit was rejected: under fast writers the chain does not last even one batch interval.

**Test.** `SharedOverwritesTest.HealWaitReturnsAndGarbageIsFreed`. Without the fix the third voter grew to 50 MB and the wait did not end; with it, at most 4 MB.
With a disk latency of up to 60 ms the third voter cannot keep up with these writers at all, and stays behind while they run.

**Cost.** One quorum read and a second pass over the pages for each overtaken audit.
