# How `mendfs cluster` owns ports and processes

## Ports

A killed server must get its port back while other clusters start and clients open connections.

| option | result |
|---|---|
| Bind port 0 and keep the number | The number is in the ephemeral range, so any outgoing connection can take it while the server is down. |
| A random free block on 127.0.0.1, below 32768 | A stopped server's port looks free to the next cluster. Estimated, not measured: 30 clusters of 8 ports, started while 6 ports are down, collide in 30 x 8 x 6 / 22,000 = 7% of test runs. |
| The same with a reservation file for each port | Needs machine-wide state, shared between users, and a rule for stale reservations. |
| A random address in 127.0.0.0/8 for each cluster | 16 million addresses and no state. Outgoing connections use 127.0.0.1 as their source. **Chosen.** |

## Processes

A pid file outlives SIGKILL and reboots, and its number is reused.

| option | result |
|---|---|
| Compare `/proc/PID/cmdline` or the start time | Parses `/proc`, and two concurrent `start` commands both see "not running". |
| `flock` on the pid file, inherited by the child | Also inherited by `fusermount3`, and the number in the file is still trusted. |
| A POSIX lock, taken between fork and exec | Survives exec but not fork. `F_GETLK` returns the holder, so the file's content is never read. **Chosen.** |

The kernel releases a POSIX lock before it closes the sockets of an exiting process. `kill` and `down` therefore
wait on a pidfd, which also makes the signal immune to pid reuse.
