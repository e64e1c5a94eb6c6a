# `ftruncate` waited for two outage timeouts

- **Found by:** the project's own review.
- **Symptom:** With `outage_timeout=8`, it failed after 16.8 s.
- **Cause:** Its announcement waited for the timeout, the kernel ignored that error, and the `SETATTR` waited again. `fallocate` and `fchown` announce themselves too.
- **Fix:** The thread's next request inherits the refusal. Callers in another PID namespace have no thread id, and still wait twice.
- **Test:** `test_announced_change_waits_for_one_outage_timeout`. No cost is known.
