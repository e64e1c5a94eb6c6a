# SQLite committed into a deleted log after its mount had paused

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A connection waited for a WAL database while its mount paused for 13 s. Its five inserts then succeeded, and none of the rows existed afterwards.
- **Cause:** It had opened the log, and held only a shared lock on the database. The other mount's last connection evicted that lock and deleted the log. Only exclusive and mapping locks fenced other files.
- **Fix:** A lost shared lock fails new POSIX locks, and the changes of a process that also has an exclusive or mapping lock. A new lock confirms each other one that was not renewed in the last 5 s.
  Changes are not announced on a file with a shared lock: it has one intent, so the renames of thousands of readers would take turns.
- **Test:** `test_lost_shared_lock_fails_new_locks_and_the_changes_under_them`. In the tester's script, all five inserts now fail.
- **Cost:** Without leases, each such write reads the inode of each file with a shared lock twice, concurrently with the other locked files. Not timed.
  During an outage of that file's set, these writes and the process's new POSIX locks fail or wait, also on healthy sets.
- **Why that stays.** The mount cannot tell an outage from a partition, in which another mount evicts the shared lock and deletes the log. To grant the new lock would then let SQLite read an outdated database.
  `test_shared_lock_on_a_failed_set_fails_no_lock_on_a_healthy_one` shows the error.
