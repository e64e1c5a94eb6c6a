# An evicted SQLite transaction read later commits

- **Found by:** an independent model-run test of the clients, as a lead.
- **Symptom:** After its mount had paused for 12 s, a read transaction in WAL mode returned a row that was committed after its start.
- **Cause:** Its lock on the index, which holds checkpoints back, had been evicted. Reads of the database and the log did not depend on that lock.
- **Fix:** After each `read` of a locked file or a log, the mount confirms the mapping locks beside its caller's POSIX locks.
  A first version covered all files. An independent test showed that an idle connection on a failed set then failed reads on healthy sets: `test_lost_mapping_lock_fails_only_reads_of_logs_and_locked_files`.
- **Test:** `test_evicted_sqlite_transaction_reads_no_later_commit`.
- **Cost:** Without leases, one more round trip for each such `read` of a process that has a WAL database open. Not timed.
- **With `mmap_size`:** At first page faults were exempt, because a refused one raises SIGBUS. That gave a wrong answer in 3 of 3 runs of the test's other case, so page reads now have the same check.
  A page that a process without locks has loaded needs no request, so a page read now checks the locks of all processes: see `page-leases.md`.
