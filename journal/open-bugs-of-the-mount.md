# Attempts at open bugs of the mount

Each was built or scripted, run on real processes on Linux 7.3, and left out.

| bug | attempt | result |
|---|---|---|
| Among unknown callers, a held POSIX lock makes renames take turns. | Check their locks without an intent, as for shared locks. | 32 threads made 695 to 1,060 renames a second instead of 76 to 132. But after a pause, the evicted mount replaced 0, 8 and 17 of its successor's 32 files; with intents, none in three runs. |
| Beside `stat`, an unknown caller's `fchmod` drops the set-gid bit. | Reply with ESTALE to each of its modes without the bit, for 0.25 s after the mount has seen a new owner or group. | The test passed twice. But a dropped bit looks like any other mode, so by the code an ordinary `open` and `fchmod` after a foreign `chgrp` would fail, without any race. |
| A covered mount cannot lower the cached size, and `umount` gives EBUSY while the notifier reloads a directory through the mount point (1 of 277 rounds). | Reload through a private copy of the mount from `open_tree`. A script held the copy. | It lowered the size below a tmpfs. But the copy keeps the connection: the mount's process ran 10 s after `umount`, until the script closed it. Closing it when the mount table changes might work for root, and was not built. A detached mount cannot tell when its last user has left. |

## A set-uid bit after another mount's `chmod`

A lead suggested that `execve` could use the old mode with `-o suid`. It did not in 876 runs beside four `stat` loops: by path and by descriptor, on an open file, in another PID namespace, and without capabilities.
Nor did it in 12 runs that were arranged to delay an old `stat` reply until the `execve` had started.

## An exit with buffered writes in another PID namespace

An independent model-run test of the clients found that it outlasts SIGKILL during an outage. The kernel sends no interrupt for that FLUSH, and without a thread id it equals the request of a `close`, which must wait for the writes.
No fix was tried. `test_sigkill_ends_an_exit_with_buffered_writes_without_thread_ids` shows it.
