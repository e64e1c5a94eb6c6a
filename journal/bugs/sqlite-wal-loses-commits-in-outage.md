# SQLite's WAL mode lost its commits after an outage or a full disk

Found by an independent model-run test with real programs.

**Symptom.** A reader exited while two servers restarted, or while the set was full. All 20 commits since the checkpoint were then lost, on one mount.

**Cause.** The reader's `close` wrote the mapped index back, which failed. The page was later read again in its old state, and SQLite took the log for empty.

**Fix.** See [the kept pages](outage-discards-mapped-pages.md). The mapping lock stays until they are saved.

**Test.** `test_sqlite_wal_keeps_its_commits_if_a_reader_exits_in_an_outage`.

**Cost.** None beyond that of the kept pages.
