# Directory attributes froze while a working set's servers reached no peer

- **Found by** an independent model-run test of the core.
- **Symptom.** With one server down and the two others partitioned, other mounts saw a directory's old times and link count until the fault ended.
- **Cause.** Only servers publish summaries, and each needs a peer's reply for that.
- **Fix.** Clients recognize that state from the replies. A reader of an inode on that set reads the shards. For an inode on another set, the changing client stores the shard's count as unknown.
  It keeps the read clock, so the next summary from a server replaces that.
- **Tests.** `UnlinkedServersTest.*`.
- **Cost.** In that state, each client reads the shards of a directory in use once a second, and scans those with subdirectories.
- **Left.** The servers need up to 3 s to notice the fault. A change in that time misses the limit of 2 s in an inode on the same set, and does not invalidate one on another set. A server could do that itself, but it cannot tell this fault from an outage,
  in which an unknown count would make `stat` fail.
- **A failed attempt.** The client invalidated an inode on another set after every change that it lacked, without waiting for the servers' reports. The known issue's test then passed, and so did 1,500 seeds.
  But four cases of `SimulatedPathWalkTest` failed in a healthy cluster: walks through busy directories took 5,685 reads where 1,396 are allowed, with 243 recalls instead of 0, and up to 46 ms where 8 are allowed.
  It also does nothing for an inode on the same set, and was left out.

The remainder is addressed in [directory-stamps.md](../directory-stamps.md).
