# An evicted LMDB reader read later commits

- **Found by:** reasoning about `page-leases.md`.
- **Symptom:** After another mount had evicted the locks on `lock.mdb` and rewritten `data.mdb`, the reader's mapping showed the new bytes.
- **Cause:** A page read checked only the locks on its own file, and the mapping locks of their owners. LMDB locks nothing in `data.mdb`.
- **Fix:** Each handle records its opener and the content version at the open. A read of another version confirms all POSIX and mapping locks of the reader. A page read confirms those of every opener (`fuse/caller/caller_fences`).
- **Tests:** `tests/cluster/test_kernel_read_fences.py`.

| option | result |
|---|---|
| Fence the file that LMDB's naming pairs with the table | A special case, and no help for other programs with a lock file. |
| Fence only the faults of the evicted process | Another process can load the page, and a cached page needs no request. |
| Fence every file that the process has open | Its binary and libraries are such files, so all programs that share them would get SIGBUS. `evicted-sqlite-reader.md` had already found that it fails reads on healthy sets. |
| Fence the files that have changed since the process opened them | Built. Equal versions have equal bytes, so an unchanged file needs no lock. |
| Let other processes wait instead of SIGBUS | A waiting fault keeps its page locked, so the evicted process would wait too, and neither would end. |
| Give other processes a second node with its own pages | It does not help those that have the file open, and breaks the rule of one open node. |
| Also refuse each `open` of the evicted process | It could not even load the code that reports the error. A file that is opened after the loss shows the version of that open, and no later one. LMDB locks a byte of its table before a process's first read transaction, which fails. |

**Who has a mapping.** FUSE has no request for `mmap`, but a mapping keeps its handle. OPEN names only a thread. Reading its process id would cost each open a read of `/proc`, so the mount matches the thread
only when some lock lacks a recent renewal. If the thread has exited by then, the handle counts for all holders.

**Cost.** A file that is unchanged since its open costs one comparison. Otherwise a read lists the mount's locked files, and without leases it takes one more round trip for each lock of the reader. Not timed.

## A successor on the same mount

A store to a shared mapping has no request and no version, and all processes of a mount share the page. So the evicted process saw the stores of a successor on its own mount, in both cases of
`test_evicted_holder_sees_no_mapped_store_of_a_successor_on_its_mount`. Only the last option was built.

| option | result |
|---|---|
| Treat every file that is open with `O_RDWR` as changed | Faults in a process's own writable mappings would need the sets of all its locks. |
| Drop the pages when the loss is noticed | A later fault loads them again, because the file is unchanged. |
| Refuse the successor's lock until the evicted process has closed the file | It also stops successors that map nothing, and a process that never notices its loss would block them for ever. |
| **While the mount has both a lost and a held lock on one file, refuse the pages of the loser's files that are open with `O_RDWR`, and drop them before the grant** | The successor gets SIGBUS at its store, as it would after its own `write`. |

The check of a page uses only known losses, so it needs no quorum. The grant first confirms each lock of the mount on that file that lacks a recent renewal.
A store without a lock on that file stays visible. The lock would not have excluded it either.
The mount cannot see who maps a file, so the successor also gets SIGBUS if the evicted process only has a descriptor.
