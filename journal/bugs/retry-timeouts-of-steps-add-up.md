# The retry timeouts of a call's steps added up

**Found by** an independent model-run test of the core. On a path that drops packets above 300 bytes, a `mkdir` took 61 s, and once over 182 s. The 61 s were one `getattr` of its directory.

**Cause.** A loop that reached its own timeout did not charge its last attempt to the call. The budget stayed just under 20 s, so the next loop took that step for a success and reset it.

**Fix.** The last attempt is charged too. Four runs then took 20.2, 20.4, 29.5 and 40.8 s. **Test:** `LoopsAfterATimeoutGetOneRoundEach`.

**Cost.** After a timeout, each later step of that call retries for only one round.

**What stays open** (`KnownIssueStepsAfterATimeoutAddNoDelay`). Those rounds still add up; a loop needs one to learn the outcome of an accept or to withdraw an intent.
The 40.8 s were two requests of the kernel, a `getattr` and a `lookup`, each with its own timeout.
