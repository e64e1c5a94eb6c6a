# A caught signal did not end `sendfile` in an outage

Listed among the [known issues](../../docs/known-issues.md).

**Symptom.** With `outage_timeout`, `sendfile` on Linux 7.3 waited until the servers returned.

**Cause.** It waits for a page whose READ is a background request, for which the kernel sends no interrupt. The mount also ignores interrupts of page reads, because a failed fault raises `SIGBUS`.

**Fix.** While a page read waits, the mount looks for a pending signal of its thread in `/proc`. If the thread is in `sendfile` or `splice`, the read counts as interrupted. That is not possible for a caller that the mount cannot inspect.

**Test.** `test_caught_signal_ends_sendfile_in_an_outage`. `test_caught_signal_does_not_fail_a_page_fault` still passes.

**Cost.** With `outage_timeout`, one read of `/proc` for each 100 ms that a page read waits.
