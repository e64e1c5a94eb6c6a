# A read that overwrites starve

**Problem.** Seed 110925523, one in a million, returns EIO from a read although all three servers are up. The file has dozens of small
extents, three clients keep changing it, and server 0 has a slow disk. A replica frees a blob once a version without it is chosen. The
reader needs every blob of one version, and learns that one is gone only after the slow server has answered or timed out. `ReadContent` then
starts again with a newer map, until the quorum timeout ends it. No wrong byte is returned.

**Options** (reasoned; none is built)

| option | assessment |
|---|---|
| A longer timeout | Only makes it rarer. |
| Restart the timeout whenever the map has changed | A lost blob in a file that keeps growing would block the read forever. |
| Restart it whenever the missing blob is one that has not been missing before | Lost blobs are finite, so they still end in EIO. `FetchBatch` must report the blob's id. The preferred fix. |
| Reread the map as soon as two replicas lack a blob | Shortens each attempt, and complements the previous option. |
| Delay the freeing of overwritten blobs | Bounds the read's time too, but keeps garbage for every overwrite. |
