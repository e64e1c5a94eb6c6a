# A client kept root's identity after `setuid`

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** User 1000 read root's private file through a client that was connected as root.
- **Cause:** The identity was read once, at `Connect`.
- **Fix:** Each call reads it, on the caller's thread, so that a later `seteuid` cannot change a call that is outstanding.
- **Test:** `test_scenario_has_no_failed_call[identity]`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** Four system calls for each library call without `ClientOptions::identity`. Not timed.
