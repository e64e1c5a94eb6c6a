# A restored backup rolled a database back

**Found by** an independent model-run test of a studio's everyday work.

**Symptom.** One `get -a` ran during an SQLite transaction, and a later one after 50 more commits. The restored database had none of its 100 rows.

**Cause.** `get -a` deletes nothing, so the first run's journal stayed beside the newer database, and `put -a` restored both.

**Fix.** Invariant: the restore gives the names that the source had in the latest run, and no run destroys a removed file. `get -a` lists the names that the source lacks in
`.mendfs-removed-names` of their directory, with the time at which it first missed each. `put -a` leaves them out and says so. `--removed-since` returns those of an accident without the older ones.

| option | why not |
|---|---|
| a documented `rsync --delete` | A backup after `rm -r` would destroy the only copy, and existing backup jobs would stay wrong. |
| moving removed files to another directory | `get -a` into a directory with other files would move those, and a removed file would no longer be at its documented path. |
| a list of all copied names | It would add a file to every directory, and existing backups have none. |

**Test.** `test_restore_gives_the_tree_of_the_latest_backup`, and the find's script. **Cost.** `get -a` lists each existing directory of the destination. A file that somebody has added to the
destination before a further `get -a` counts as removed, so `put -a` leaves it out with a message.
