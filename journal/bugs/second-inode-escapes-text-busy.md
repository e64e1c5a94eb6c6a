# A running binary could be overwritten under its new name

- **Found by:** an independent model-run test.
- **Symptom:** On a mount without thread ids, a running binary that another mount had renamed could be opened for writing.
- **Cause:** The new name gets a second kernel inode. The kernel checks each inode alone, and the mount asked the servers only about other clients.
- **Fix:** If a file has several nodes, the query includes the mount's own markers.
- **Test:** `test_running_binary_is_protected_after_a_foreign_rename_without_thread_ids`, an expected failure until now.
- **Cost:** For such a file, a write after its execution, or the reverse, waits up to 1 s. The second inode still has its own mapped pages.
