# One process's lost lock raised SIGBUS in others

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** After an idle process had lost a shared lock, three others on its mount died: a reader of the unchanged locked file, the lock's next holder, and a process that shared no file with it.

**Cause.** Pages belong to a kernel inode, so a fence failed every fault in it. The mount also recorded the thread that opened a file, and took the descriptor of an exited thread for anybody's.

**Fix.** **Invariant:** a fault fails only if an evicted process could use the page, and the page could show it something from after the eviction.

- A lock fences no page of the version at which its holder opened the file, unless the file is open with `O_RDWR`. The locks are checked after the read, like those on other files.
- A handle records its process.
- If only evicted processes have a node open, for reading, the next open of another process gets a second node (`fuse/page_cache/isolated_nodes`). Own writes recall no page, so each drops those of the first node before it returns.

Fencing only while `/proc` shows a mapping in the evicted process was rejected: `sendfile` uses the pages without one. Refusing later opens would have failed programs that only call `read`.

**The first version had five faults**, which an independent model-run test of the fix found:

| reproducer | cause | fix |
|---|---|---|
| `recovered_process_gets_sigbus` | The first node had no pages while the second was open for writing, also after its process had locked again. | The drop at each change, above. |
| `lost_lock_makes_bind_mounted_file_stale`, `cached_reads_make_bind_mounted_file_stale` | A bind mount keeps the first node, whose open was refused beside the second. | A repeated read-only open isolates its node instead. Lookups return to the first node after 10 s. |
| `cached_reads_lost_lock_kills_later_opener` | The lock of a detached cached node fenced the alias. | It counts like that of an isolated one. |
| `repack_after_lost_lock_kills_reader` | A handle recorded the content version. | It records the write version. |

**Tests.** `tests/cluster/test_kernel_bystanders.py`, and the reproducer `lost_lock_raises_sigbus_in_other_processes`.

**Cost.** One read of `/proc` at the first open by a thread other than the main one. An open of a file that is open already visits the mount's locks.

**Still open.** A process that had the file open before the loss shares its pages with the evicted one, and the kernel cannot move a mapping to another inode. It dies if the file changes. So does a later one, if the evicted process has the file open for writing, or another process keeps the old node open.
An open for writing through a bind mount gives ESTALE while the second node is open.
