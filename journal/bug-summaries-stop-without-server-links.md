# Directory attributes froze while a working set's servers reached no peer

- **Found by** an independent model-run test of the core.
- **Symptom.** With one server down and the two others partitioned, other mounts saw a directory's old times and link count until the fault ended.
- **Cause.** Only servers publish summaries, and each needs a peer's reply for that.
- **Fix.** Clients recognize that state from the replies. A reader of an inode on that set reads the shards. For an inode on another set, the changing client stores the shard's count as unknown.
  It keeps the read clock, so the next summary from a server replaces that.
- **Tests.** `UnlinkedServersTest.*`.
- **Cost.** In that state, each client reads the shards of a directory in use once a second, and scans those with subdirectories.
- **Left.** The servers need up to 3 s to notice the fault. A change in that time misses the limit of 2 s in an inode on the same set, and does not invalidate one on another set. A server could do that itself, but it cannot tell this fault from an outage,
  in which an unknown count would make `stat` fail. A check by the client after each change would cost a request in a healthy cluster. Neither was tried.
