# `Connect` hung in a child of `fork`

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** About 5% of the children hung while the parent's threads created and destroyed clients.
- **Cause:** The child inherited a global OpenSSL lock, which a thread of the parent held outside `DeferFork`.
- **Fix:** The thread-exit cleanup, the destruction of the context, and reads and writes of TLS records now hold `DeferFork`. Which of them held the
  lock was not traced. A fork during `getaddrinfo` was not tried.
- **Test:** `test_scenario_has_no_failed_call[fork]`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** One shared lock for each encrypted read and batch of writes. Not timed.
