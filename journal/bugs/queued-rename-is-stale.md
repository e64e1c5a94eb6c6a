# A rename that queued in the kernel gave ESTALE

- **Found by:** a run of the tests on an emulated Linux 6.1.
- **Symptom:** ESTALE from a rename onto a directory that another mount kept moving away. 256 threads show it on Linux 7.3 too.
- **Cause:** The mount expected the repeated call within 1 s of its own ESTALE, but the call first waits for the directory's lock. A later one counted as a first attempt, and got a second ESTALE.
- **Fix:** That second starts at the thread's next lookup of the target. Without thread ids, no lookup can be attributed to the call, so the old limit stays.
- **Test:** `test_renames_that_queue_for_seconds_onto_a_moving_directory_give_no_transient_error`. It fails with d216006. No cost is known.
