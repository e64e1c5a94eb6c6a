# The outage timeouts of `open(O_CREAT)` added up

- **Found by:** an independent model-run test.
- **Symptom:** With `outage_timeout=8`, three creating opens in one directory failed after 8, 16 and 25 s. If only the names' set was down, that happened throughout the outage.
- **Cause:** `may_o_create` checks the permission again under the directory's lock. That `GETATTR` equals the first request of a new call, so it restarted the call's age.
- **Fix:** `ProbeQueuedOpen`. Within 1 s after a refusal in the directory, such a request of a creating open gets ESTALE, once. Under the lock, the kernel goes on to the lookup, which counts the age.
  Otherwise it repeats the call, which gets its whole timeout.
- **Tests:** `test_outage_timeouts_of_creating_opens_do_not_add_up`, an expected failure until now, and `test_creating_open_right_after_a_refusal_has_its_own_outage_timeout`. Both also pass on Linux 6.1.
- **Cost:** Such a call has used the kernel's one repetition.
- **Left:** A call by descriptor would return that ESTALE, so the mount must see the system call: `test_outage_timeouts_of_creating_opens_do_not_add_up_without_thread_ids`.
