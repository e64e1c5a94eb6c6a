# A read-only SQLite reader locked out a writer on another mount

- **Found by:** an independent model-run test of the clients.
- **Symptom:** The writer still got `SQLITE_BUSY_RECOVERY` 9 s after the reader had exited.
- **Cause:** Such a reader locks byte 123 of the index, and not 128. The writer was admitted, its first page was discarded, and its later locks failed with that error.
- **Fix:** The early mapping lock covers all lock bytes, 120 to 128.
- **Test:** `test_read_only_reader_keeps_another_mount_from_opening_a_wal_index`. In the tester's script, the inserts succeed once the reader has exited.
- **Cost:** None.
