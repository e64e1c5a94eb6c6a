# A signal to the job that ran `mount` ended the mount

- **Found by:** two independent model-run tests, of the clients and of the operator's tools.
- **Symptom:** SIGKILL to the process group of a finished `mendfs mount` unmounted it, and frames went to the local disk. Ctrl-Z hung other programs.
- **Cause:** The notification process was forked before the mount left its caller's session.
- **Fix:** That process starts a session of its own.
- **Test:** `test_signal_to_the_job_leaves_its_background_mount`. It fails with 8e6d415.
- **Cost:** None.
