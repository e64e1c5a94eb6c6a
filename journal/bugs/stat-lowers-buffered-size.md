# A `stat` lowered the cached size below a buffered write

- **Found by:** an earlier tester's mixed file load, run with `buffered_writes`.
- **Symptom:** After a write had extended a file, its writer got SIGBUS from a mapping, or no bytes from `sendfile`. It needed only another process's `stat` or `SEEK_END` on the same mount.
- **Cause:** A request waited for buffered writes only at its start. Its node update could begin after a later one, and took the smaller stored size for another mount's truncation.
- **Fix:** The update waits for them again once it has taken the kernel's size.
- **Test:** `test_stat_does_not_lower_the_size_below_a_buffered_write`. The load failed all five runs with observers before, and passed both afterwards.
- **Cost:** Such a `stat` can wait for one more write.
