# An evicted SQLite connection destroyed its successor's commit

Found by an independent model-run test with real programs.

**Symptom.** A mount was paused for 14 s in a WAL transaction. Its later commit, or its mere `close`, lost the rows that another mount had committed.

**Cause.** SQLite locks its index file and changes the log and the database. Only the locked file was fenced.

**Fix.** A write, truncation, allocation, removal or rename first checks the caller's exclusive POSIX locks on other files, and the mapping locks beside any of its POSIX locks.
A write is conditional on the version from before that check, and checks again afterwards. A lock that was renewed within 5 s needs no read, unless the mount uses no leases:
there a process with N such locks pays 2N reads for each write. A new lock checks only what the mount knows already. A lost mapping lock stays until the file's other holders have closed it.

Still open, by reasoning: a mount that freezes for 10 s between the check and an unlink or a truncation applies that late, because no set checks another file's lock.

**Test.** `test_evicted_sqlite_connection_destroys_no_commit`, `test_evicted_posix_holder_changes_no_file`.

**Cost.** A write under such a lock takes one more read of its inode, and is not buffered. In an outage of the locked file's set, the holder's changes to files of other sets wait or fail after 5 s.
