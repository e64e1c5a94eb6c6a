# A paused call committed long after a `chmod`, and skipped a new trash

**Found by** an independent model-run test of recorded calls.

**Symptom.** A mount was stopped for 5 s. Its renames then replaced frames in directories that had had mode 555 for that long, and 4 to 6 of 47 replaced frames missed a trash that `project set` had enabled.

**Cause.** Every attempt of a call checked the directory that the call had read at its start, also after the servers had fenced the first one.

**Fix.** Invariant: an accept is sent only on a read of its directories that is under 2 s old, which is what `project set` waits for. A commit keeps its turn on the name while it reads them again.
The bound grows with the servers' queueing delay, and a call reads again at most twice, so that a slow one ends. A repeated rename reads before its intent instead, and relies on the servers' fence after 3 s: a read
between the intent and the commit gave 492 EBUSYs in `SaturatedClientMachinesGetNoError`. An accept that was sent before the change can still take effect after it; excluding that needs the directory's version in its guards.

**Tests.** Both scripts, and `PausedCallsCheckTheNewMode`. The tests of late labels disable this rule, which would hide theirs. **Cost.** One more read for a call that has taken 2 s.
