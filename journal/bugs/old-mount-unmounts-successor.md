# Stopping an old mount process unmounted its successor

- **Found by:** an independent model-run test of the mount.
- **Symptom:** After `umount --lazy` and a new mount, SIGTERM to the old process detached the new mount, and frames went to the local disk.
- **Cause:** libfuse unmounts by path.
- **Fix:** The process records its device number, and unmounts only if the path still leads to it. `statx` with `AT_STATX_DONT_SYNC` sends no request,
  so it cannot wait for the process itself.
- **Test:** `test_termination_after_a_lazy_unmount_leaves_the_next_mount`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** None.
