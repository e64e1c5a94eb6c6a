# The file handle of a live file gave ESTALE

- **Found by:** an independent model-run test.
- **Symptom:** `open_by_handle_at` failed once the kernel had evicted the inode.
- **Cause:** The mount did not announce `FUSE_EXPORT_SUPPORT`, so the kernel sent no request.
- **Fix:** It does, and answers the lookups of `.` and `..`.
- **Test:** `test_the_file_handle_of_a_live_file_is_not_stale`, an expected failure until now.
- **Cost:** None.
- **Left:** The lookup carries only the node id, and that of an alias does not name the file: `test_the_file_handle_of_a_moved_directory_is_not_stale`.
  While the kernel holds only an alias, the file's own id is refused too, because a second inode would have its own pages: `test_the_file_handle_from_before_a_move_is_not_stale`.
