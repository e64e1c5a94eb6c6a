# Three ways to ESTALE for a live file

**Found by** independent model-run tests of recorded histories, the connectors and the admitted bugs.

**Invariant.** ESTALE reaches a program only if the kernel's one repetition cannot succeed by waiting.

| symptom | cause | fix | test |
|---|---|---|---|
| With `cached_reads`, 1 of 3,000 opens by name beside an uncached open | A detached node became usable again at its last close, so lookups alternated between two nodes. | Lookups avoid it for 10 s. An open that still has it is refused once, so a bind mount keeps working. | reproducer `cached_open_gives_estale` |
| Calls below a moved directory, also by absolute path, while another call in the new parent waited for an outage | The mount gave up after 1 s. An obsolete move also failed calls for which the kernel's parent was right. | A call that is no rename or removal holds no lock that the move needs, so it waits, up to `outage_timeout` and 20 s, and then gets EIO. An obsolete move is cancelled. | reproducer `moved_directory_is_stale_in_outage` |
| `open_by_handle_at` in an outage | The kernel turns EIO into ESTALE. | The mount answers ENOMEM, the one error that it passes on. | reproducer `file_handle_is_stale_in_outage` |
| A rename over a moving directory, on a mount that stalled for 1 s | The mount recognized the repeated call by a timeout. | For a known thread, that lasts until its next rename, removal or other lookup of the name. | `test_rename_onto_a_moving_directory_succeeds_on_a_stalling_mount` |

**Failed.** Refusing the detached node only while a second one existed left 5 of 62,396 opens stale: the last close can precede the first new lookup.
Answering at the timeout unless the path has `..` was rejected, since it needs the caller's path from `/proc`.

**Cost.** A call in a moved directory can wait for an outage of a set that it does not need.
