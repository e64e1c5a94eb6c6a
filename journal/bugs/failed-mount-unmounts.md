# A mount that failed uncovered its local directory

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** When `mendfs-notify` was killed, the mount exited and unmounted itself, and frames went to the local disk.
- **Cause:** Every exit unmounted.
- **Fix:** An exit with an error leaves the mount attached, so calls fail with ENOTCONN as after a crash.
- **Test:** `test_mount_whose_child_was_killed_stays_attached`. It fails with 8e6d415.
- **Cost:** The operator has to unmount it, as docs/operations.md says for a dead process.
