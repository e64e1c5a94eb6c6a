# An `open` at the start of an outage could overwrite a running binary

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With all servers silent for over 6 s, `open(O_WRONLY)` succeeded, and the writes followed after the outage.
- **Cause:** The query for the other clients' markers answered "none" without a quorum, and the report of the own marker timed out silently.
- **Fix:** Both wait for a quorum, or fail.
- **Test:** `test_an_outage_lets_nobody_open_a_running_executable_for_writing`. It fails with 8e6d415.
- **Cost:** Such an `open` or `execve` waits or fails in an outage.
