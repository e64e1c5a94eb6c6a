# The contract between the kernel and the mount

## Problem

fsx, fsstress and pjdfstest passed, and ordinary programs still lost acknowledged data across mounts. Each case came from
something that the kernel holds and uses without a request: `i_size`, pages, and the identity of an inode.

| case | at da8983d |
|---|---|
| a failed AIO write | truncated another mount's 88 MiB file to 0 bytes |
| `SEEK_END` beside a `stat`, after a foreign append or truncate | 25 of 511 and 31 of 634 wrong, on a busy machine |
| identical renames from four processes | 232 excess successes in 2,468 |
| SQLite with `mmap_size`; in WAL mode | lost 9 of 20 commits; 370 of 525 |

Function names below are those of Debian's Linux 6.1 and 6.12 sources.

## The size

`fuse_file_llseek` sends GETATTR and then uses `i_size`. `fuse_change_attributes` discards the reply if another was applied since
the request began, so an older `stat` reply can win. Options:

- **Invalidate the attributes first.** That discards our own reply too.
- **Store the last byte** (`fuse_notify_store`), which raises `i_size` and discards all older replies. It needs a read of that byte, fails if its
  blob is lost, and overwrites the byte in a dirty page.
- **Store one byte from address 0.** The kernel raises `i_size` before it copies, and the copy fails with EFAULT. No read, no page changed. Chosen.
  The test of `SEEK_END` fails on a kernel that reverses the order.

The store also discards the reply that it precedes, with its mode. Before every LOOKUP and GETATTR, as first planned, it would make
the kernel check a caller against the old mode. Only `SEEK_END` passes a handle with GETATTR, so only that request, OPEN and locks update the node.

No notification lowers `i_size`. I first accepted that, and measured 80 wrong seeks in 824 after foreign truncates: worse than before, since
the update delays the reply. `RWF_APPEND` under a lock then also left a hole. An error for each ambiguous seek would have failed far more calls than were
wrong. But the notification process is a separate process, so it may use the mount: it opens the node by handle and calls `statx` twice. If the
first reply is discarded, some reply was applied after it began; whatever overtakes the second began after that, and is current. 0 wrong in 800.
It needs `CAP_DAC_READ_SEARCH`, so a mount by another user than root keeps this fault.

## Truncation

`fuse_direct_IO` rolls a failed extending write back with a SETATTR to its cached size. The request equals that of `ftruncate`, bit for bit.
`do_truncate` first asks for `security.capability`, unless `FUSE_HANDLE_KILLPRIV_V2` lets it skip that. So the mount drops that flag, and refuses
a truncation by handle that was not announced. A kernel that stops announcing makes `ftruncate` fail, and loses nothing.

With atomic `O_TRUNC`, `open` announces a truncation and sends none, so the announcement would have admitted the next rollback. The mount no longer
negotiates it. That costs one request for each `O_TRUNC` of an existing file. A trace on Linux 7.3 shows no new request for a write or a publish.

## Pages

The extent map already identifies the content: its generation, its number of edits and the file's size. No counter had to be added to the inode.
A merge changes that version although the bytes stay, which costs one needless invalidation.

`mmap` sends no request, so the first sign of a shared writable mapping is its writeback. Designs:

| design | outcome |
|---|---|
| an exclusive lock of a third family on each written page | A file has at most 1,024 locked ranges, so random writes to a large mapping fail. By reasoning, SQLite's WAL can still lose a commit: the second mount's first writeback may be its commit. |
| merge the changed bytes of a page | Right for programs that lock what they change. WAL reads its read marks without locks, so it would stay unsafe, silently. |
| **compare and write, and exclude other mounts only if the program uses locks** | Chosen. |

A writeback compares a hash of each stored page with what the kernel had read, and writes only if the range is unchanged since. That covers programs
without locks, at no lock's cost. A program that holds locks, and changes bytes outside its exclusive ones, uses the file as shared memory. Its
mount takes a mapping lock, which conflicts with every lock of other mounts. A WAL connection holds a shared lock from before its first access, so
its first writeback, the recovery of the index, succeeds only if it is alone. If two mounts start together, both fail; neither commits.

## Identity

`vfs_rename` returns 0 if both lookups gave one inode. Answering the second lookup with ENOENT is wrong if it was a `stat`, and ESTALE is retried only once.
So it gets another node. A node for each name would be simpler, but then mappings through two hard links diverge, and `getcwd` never recovers from a
foreign rename. The mount therefore gives an alias only if the same thread's previous lookup found the same link elsewhere. Without thread ids, and
for a directory whose name the kernel caches, every foreign move gets one. A later lookup of a file returns the first node again, whose id is the file
id, so exported file handles need no table.

I first forgot that a thread's own rename also looks like this, and its mappings diverged. RENAME now clears the thread's history.

Up to Linux 6.12, `fuse_dentry_revalidate` takes every error but ENOMEM, and in 6.1 and 6.12 EINTR, for a removed name, and detaches the mounts below it. Answering from
the last known node, and failing the next GETATTR, would keep EROFS, but `mkdir` would report a stale EEXIST. An error is never a wrong answer. I chose EINTR
first; 5.14 does not spare it, and Python would repeat an `open` for the whole outage.

## Running executables

The kernel denies writes to a running binary only on its own mount. From another mount, `cp` over it killed the process with SIGBUS.

| option | verdict |
|---|---|
| a lock in the inode for each `execve` | two accepts on one key for each run on 4,000 nodes, and each recalls the leases of the binary |
| a new table in the servers' memory | needs its own heartbeats, expiry and recovery after a restart |
| **a marker among the client's open files** | Chosen. It travels in the report that the `open` sends anyway, and the servers need one new query. |

Each side reports its marker to a quorum and then asks a quorum for the other's, so one of two racers sees the other. A marker stays for 0.5 to 1 s after the
close, so a binary that runs repeatedly causes no further report; the price is that a refusal must outwait that delay. A first `execve` waits for the
report's disk write, and each one costs a round in memory. Files without an execute bit pay nothing. A created file reports its marker late, like its open,
so that frames of mode 0755 cost no message either. The kernel also opens scripts for `execve`; they get no marker, or one that a farm runs often could never be edited.

## A killed mount

A notification waits uninterruptibly for a locked page, and holds the device open, so the kernel never aborts the connection. A watchdog that aborts it
needs root or a mounted `fusectl`, and dies with the mount if both are killed. A child with a cloned device needs neither: the mount's death
ends the requests that it had read, and the child fails the others. If both are killed, callers hang only if the awaited request was still unread.

## Linux 5.14

Read in upstream 5.14-rc5, not run; Red Hat's backports were not read.

| rule | in 5.14 |
|---|---|
| raising `i_size` | `fuse_notify_store` also raises it before the copy, and bumps `attr_version`. |
| lowering it | The handle has the same encoding, and `AT_STATX_FORCE_SYNC` sends GETATTR. |
| truncation | `do_truncate` announces itself, `SB_NOSEC` needs `FUSE_HANDLE_KILLPRIV_V2`, and `O_TRUNC` is stripped unless it is atomic. |
| pages | Shared mappings fail with ENODEV, so there is no writeback. Only direct reads carry a lock owner. `sendfile` reads directly. |
| identity | A rename's target is not revalidated by force, but only leased names are cached. Only ENOMEM keeps a name. |
| a killed mount | `FUSE_DEV_IOC_CLONE` exists. |

## What the kernel makes impossible

| case | proof | remedy |
|---|---|---|
| an AIO read past the cached size returns 0 | `fuse_direct_IO` returns before any request | a lock, `fstat` or a new `open` |
| `RWF_APPEND`, `RWF_NOAPPEND` | `generic_write_checks` uses `i_size`, and `fuse_write_flags` omits both flags, so the request equals a `pwrite` or an append | `O_APPEND`, or a lock |
| `copy_file_range` ends at the cached size | `generic_copy_file_checks` shortens it before any request | a lock, `fstat` or a new `open` |
| a mapping without locks shows old bytes; `mmap` and `munmap` report no error | a cached page is used without a request; `fuse_vma_close` has no result | locks, `msync`, `close` |
| `sendfile` and `splice` on Linux 7.3 | `fuse_splice_read` uses cached pages despite `FOPEN_DIRECT_IO`, and its READ equals a page fault's. 6.1 and 6.12 read directly. | a lock, `fstat` or a new `open` |
| `getcwd` right after a foreign rename | it reads the dentries, without a request | look up the new name |
| overlayfs gives ESTALE after its lower file is replaced | `ovl_revalidate_real` turns an invalid lower name into ESTALE | keep lower layers unchanged |

Dropping pages when a lease ends would bound the age of mapped bytes, but every idle mapping of a library on 4,000 nodes would then need renewals.

## A stat beside a truncate of the same mount

The promise check of `e1af6e9` (`run full --seed 8`) saw one `stat` return 3,500 bytes after the same thread had read a write that ended at 4,900. Another thread of that mount
was in `ftruncate`. To reproduce it, one process alternates a `pwrite` that extends a file through mount B with an `ftruncate` that extends it through mount A, and
publishes each acknowledged size. A second process calls `stat` through A, and compares the result with the size that it saw before the call.

| variant | old sizes |
|---|---|
| Linux 7.3, `e1af6e9` | 365 of 6,797, and 296 of 16,821 on another machine |
| Linux 7.3, `da8983d` | 349 of 8,044 |
| `fstat` instead | 488 of 5,203 |
| a `pwrite` through A instead of the truncate | 0 of 2,466 |
| the truncate through B | 0 of 2,965 |
| Linux 6.1 and 6.12, emulated | 0 of 737, and 0 of 875 |

The source of 7.3 was not available. A FUSE program of 30 lines that delays chosen replies showed its rule (`i_size` was 100):

| the GETATTR reply arrives | reply | `stat` |
|---|---|---|
| during a truncate or a `fallocate`, also if the request preceded it | 300 | **100** |
| during a truncate | 50 | 50 |
| after a truncate that began after the request | 700 | 700 |
| during a direct write or a `chmod`; after an invalidation or another `stat` | 300, 700 | the reply |

So while `FUSE_I_SIZE_UNSTABLE` is set, the result is the minimum of the reply and `i_size`. Options:

- Hold the reply until the truncate has ended. The mount does not learn that: the thread applies the reply when it next runs. A barrier on the inode's lock
  deadlocks with a GETATTR of the lock's next holder, and a fixed wait would delay every `stat` after a truncate.
- Raise `i_size` before every reply. The kernel then discards the reply's mode, and `tail -f` pays a notification for each poll.
- **Raise it only near a resize.** The announcement updates the node, which covers replies that are under way. From then until 0.25 s after the resize's reply,
  a GETATTR raises `i_size` first. If the file has outgrown a truncate that the kernel may not have applied, the GETATTR waits until that thread's next request,
  or those 0.25 s, since the truncate would undo the raise. The reply to a truncate waits for the raises that are under way; `UpdateNode` had that race too.
  The first version reloaded the attributes after such a raise instead, and `SEEK_END` saw the old size in between.

The reproduction then gave 0 of 6,686 old sizes.
