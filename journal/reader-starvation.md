# A read that overwrites starve

**Problem.** Seed 110925523, one in a million, returns EIO from a read although all three servers are up. The file has dozens of small
extents, three clients keep changing it, and server 0 has a slow disk. A replica frees a blob once a version without it is chosen. The
reader needs every blob of one version, and learns that one is gone only after the slow server has answered or timed out. `ReadContent` then
starts again with a newer map, until the quorum timeout ends it. No wrong byte is returned.

**Options** (reasoned)

| option | assessment |
|---|---|
| A longer timeout | Only makes it rarer. |
| Restart the timeout whenever the map has changed | A lost blob in a file that keeps growing would block the read forever. |
| Restart it whenever the missing blob is one that has not been missing before | Overwrites elsewhere in the range could keep a read waiting for an unreachable blob. |
| Do not charge such an attempt to the timeout (chosen) | Lost blobs are finite, so they still end in EIO. The read is lock-free, not wait-free. |
| Reread the map as soon as two replicas lack a blob | Shortens each attempt, and complements the previous option. |
| Delay the freeing of overwritten blobs | Bounds the read's time too, but keeps garbage for every overwrite. It is [now done after three misses](bugs/overwrites-starve-reader.md). |

**The blob's identity travels in the error message.** An output parameter would have changed six signatures between `FetchBatch` and
`ReadContent`. The message names the blob only if two replicas lack it, so timeouts on a congested link are all one failure, and are charged.

**A second fault showed while writing the rule down.** The old code gave up when two attempts on the same map failed and the second was
ENOENT. If the first was only a timeout, the second could be an ordinary overwrite. No seed had found that. A blob is now lost only if a map
that was read *after* its ENOENT still needs it. `simulation_read_race_test.cc` covers both; all four tests fail with the old rule.
