# An evicted SQLite transaction read later commits

- **Found by:** an independent model-run test of the clients, as a lead.
- **Symptom:** After its mount had paused for 12 s, a read transaction in WAL mode returned a row that was committed after its start.
- **Cause:** Its lock on the index, which holds checkpoints back, had been evicted. Reads of the database and the log did not depend on that lock.
- **Fix:** After each `read`, the mount confirms the mapping locks beside its caller's POSIX locks.
- **Test:** `test_evicted_sqlite_transaction_reads_no_later_commit`.
- **Cost:** Without leases, one more round trip for each `read` of a process that has a WAL database open. Not timed.
- **Left:** A connection with `mmap_size`, the test's other case. A refused page fault would kill the process with SIGBUS, and a page that another process has loaded needs no request.
