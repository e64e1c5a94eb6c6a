# SQLite's WAL mode livelocks on two mounts (open)

Connections on both mounts can hold the index's shared lock before either mount has a mapping lock. Both writebacks then fail.

**Failed attempt.** A save now waits for a conflicting holder, and an `open` for writing waits up to 1 s for the descriptors that have the error, which overlapping connections could otherwise keep forever.
`test_sqlite_wal_makes_progress_on_two_mounts` still gave 15 commits on two mounts, against 205 on one. The test now also counts the rows, and that run lost none.
