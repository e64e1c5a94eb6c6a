# The background mount mishandled its caller's descriptors

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With closed standard streams the command never returned. With `flock FILE mount ...` the lock stayed until the unmount.
- **Cause:** Its own descriptors took the numbers 0 to 2, and it closed no others.
- **Fix:** `main` reserves those numbers, and the mount closes the inherited descriptors when it detaches. Closing them earlier would break `--config
  /dev/fd/N`.
- **Test:** `test_mount_returns_without_standard_streams` and `test_mount_keeps_no_lock_of_its_caller`. It fails with 8e6d415.
- **Cost:** None.
