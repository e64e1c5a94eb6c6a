# An evicted SQLite transaction read later commits

- **Found by:** an independent model-run test of the clients, as a lead.
- **Symptom:** After its mount had paused for 12 s, a read transaction in WAL mode returned a row that was committed after its start.
- **Cause:** Its lock on the index, which holds checkpoints back, had been evicted. Reads of the database and the log did not depend on that lock.
- **Fix:** After each `read` of a locked file or a log, the mount confirms the mapping locks beside its caller's POSIX locks.
  A first version covered all files. An independent test showed that an idle connection on a failed set then failed reads on healthy sets: `test_lost_mapping_lock_fails_only_reads_of_logs_and_locked_files`.
- **Test:** `test_evicted_sqlite_transaction_reads_no_later_commit`.
- **Cost:** Without leases, one more round trip for each such `read` of a process that has a WAL database open. Not timed.
- **Left:** A connection with `mmap_size`, the test's other case. A refused page fault would kill the process with SIGBUS, and a page that another process has loaded needs no request.
