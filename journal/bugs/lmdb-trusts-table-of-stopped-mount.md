# LMDB lost a commit after a mount's SIGTERM

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A job on mount A ends, one on mount B commits and stays open, and the next on A waits in `mdb_env_open`. If B got SIGTERM within 5 s of the first job's end, that open succeeded, and its commit erased B's, in 3 of 3 runs.
- **Cause:** The [5 s after a release](lmdb-trusts-foreign-lock-table.md) assume that only an eviction, after 10 s, removes the mapping lock of an unsaved table. A stopping mount released it at once.
- **Fix:** A stopping mount leaves the mapping lock of an open LMDB table to expire, as after a crash. It releases all other locks as before.
- **Test:** `test_table_of_a_stopped_mount_is_not_trusted`, which fails without the fix. With LMDB itself, the waiting open failed with EAGAIN and nothing was lost in 3 of 3 runs. On one mount, 642 jobs beside server kills and pauses had no error.
- **Cost:** After such a stop, the next open of the database waits about 10 s.
