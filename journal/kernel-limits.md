# What the kernel makes impossible

Line numbers are those of Debian's Linux 6.12.124. The runs were on Linux 7.3, whose source was not available; each expected-failure test shows the same behaviour there.
The proofs are by a model-run study, and describe the lines without quoting them. A second, model-run study read each cited line in the same source, and found them all right.
What it found about each conclusion is under "Second check". It made no run on Linux 6.12.

## The argument that three limits share

`i_size`, `i_uid` and a dentry's name have no invalid state. `FUSE_NOTIFY_INVAL_INODE` (`fs/fuse/inode.c:544`) only marks them for the callers that ask for a refresh, and the calls below do not ask.
Nor can a notification make the inode fail them: an inode becomes bad only through a reply (`fs/fuse/dir.c:1236`, `1290`, `2020`, `inode.c:505`), and that is permanent.

Take two runs. In both, mount M is cut off from the servers, or stopped, at time t. In run 1 nothing else happens. In run 2 another mount makes a change after t, which is acknowledged: a silent client
may delay others by 1 s, and a dead one looks the same. A program on M then makes the call. M's kernel has the same state in both runs and sends no request, so it gives the same answer, and one of the two is wrong.

Pushing each change to every opener would help only connected mounts. It must follow the commit, so it cannot be a recall, and a writer that dies after its commit pushes nothing.
Commit da7f354 built it for sizes and was reverted: see `bugs/cached-pages-outlive-foreign-write.md`.

| limit | the kernel's lines | test | instead |
|---|---|---|---|
| `getcwd` shows an old name | The system call (`fs/d_path.c:412` to `434`) formats the dentries under the RCU lock, and calls no method of the file system. | `test_getcwd_follows_a_rename_on_another_mount` | `chdir` to the new path |
| An AIO read with `O_DIRECT`, `copy_file_range` and `FIONREAD` use the cached size | `fuse_direct_IO` returns 0 at or beyond `i_size` (`fs/fuse/file.c:3081`). `generic_copy_file_checks` cuts the length at `i_size` (`fs/read_write.c:1555` to `1559`), and a length of 0 returns at line 1606. `do_vfs_ioctl` answers from `i_size` (`fs/ioctl.c:862`). All precede any request. | `test_call_sees_the_current_end_of_the_file` | `fstat` or a lock first |
| A new owner gets EPERM | `fchmod` reaches `notify_change` (`fs/open.c:651`) without a permission check, and `fuse_do_setattr` calls `setattr_prepare` (`fs/fuse/dir.c:1930`), which denies by `i_uid` (`fs/attr.c:193`, `205`, `220`) before the request. | `test_new_owner_can_change_the_mode_through_an_idle_descriptor` | `fstat` first |

A size that is always too large would send those requests, but every reply with attributes sets `i_size` (`fs/fuse/inode.c:362`), and `stat` needs the right one in that reply.

The owner check is skipped only without `default_permissions` (`fs/fuse/dir.c:1927`), a flag of the whole connection. Without it `fuse_permission` checks no open and no search (lines 1559 to 1587), and a FIFO
is opened without a request (`inode.c:422` to `425`), so any user could open any FIFO: see `bugs/new-owner-is-denied.md`. No cached owner suits every caller, since the check is an equality.

By path, a busy directory gave EPERM until its cached name timed out. That is fixed: the inode names its parent, so a directory's `chown` finds the name and recalls its leases after the commit
(`test_new_owner_can_change_the_mode_of_a_busy_directory_by_path`). It costs two reads and a round without a disk write, and about 60 ms for a busy directory. A path that ends at a mount point or with `..` has no lookup, and stays like a descriptor.

**Second check.** The two runs prove the limit for a stopped mount. For a mount that runs, also one that is cut off, the first version claimed too much:

| call | what a running mount could do | why it is not built |
|---|---|---|
| `getcwd` | `FUSE_NOTIFY_INVAL_ENTRY` unhashes a dentry (`fs/fuse/dir.c:1392`), and `getcwd` then gives ENOENT (`fs/d_path.c:424`). | `chdir` sends no request of its own, so every directory that the kernel holds would need a lease. Each outage of 1 s would end `getcwd` for every program, and detach every mount below. |
| AIO reads, `copy_file_range` | At a recall, `FUSE_NOTIFY_STORE` can raise `i_size` far beyond the end. Both calls then send their request. | Every open file would need a lease, which each append recalls. `FIONREAD`, page faults and the offset after an append would use that false size. |
| `FIONREAD`, the owner check | Nothing. The second is an error without effect. | |

## A lock relative to `SEEK_END`

`flock64_to_posix_lock` adds `i_size` (`fs/locks.c:502`), and the request has only the absolute range (`struct fuse_lk_in`). The mount now reads the caller's `struct flock`, and computes the range from the current size.
Two parts remain. A range that starts below 0 by the cached size gets EINVAL without a request. For a caller that `/proc` hides, the request equals that of the same range with `SEEK_SET`, and as the offset
is arbitrary, every `fcntl` lock is ambiguous, so refusing it would refuse SQLite (`test_lock_range_is_relative_to_the_current_end_without_thread_ids`).

**Second check.** The requests are equal, so no answer is right. A lock is ambiguous only if another mount has changed the size since the kernel learned it. Refusing those would still fail
the first `SEEK_SET` lock after each foreign append, which is the ordinary use of a lock, so it is not built.

## `flock` on a directory

The system call uses the file system's method if there is one, and a local lock otherwise (`fs/locks.c:2176` to `2181`). `fuse_dir_operations` (`fs/fuse/dir.c:2201` to `2210`) has neither `.flock` nor `.lock`.
A run that opens a directory and locks it therefore sends the same requests as one that only opens it. The only refusal would be that of every `opendir`. Test: `test_flock_on_a_directory_excludes_another_mount`.

**Second check.** It holds.

## `syncfs` with `buffered_writes`

`fuse_sync_fs` returns 0 unless `fc->sync_fs` is set (`fs/fuse/inode.c:730`), which in 6.12 only virtiofs does (`virtio_fs.c:1789`). A run with `syncfs` sends the same requests as one without, so the mount could be right only
by acknowledging no write early, which is the default. Test: `test_syncfs_waits_for_buffered_writes`.

| way to get the request | verdict |
|---|---|
| `FUSE_HAS_SYNCFS`, protocol 7.47, for a server with `CAP_SYS_ADMIN` | The mount sets it. Linux 7.3 has 7.46, so that was **not run**; the bit, 44, is from patches on the kernel's mailing list. |
| a `fuseblk` mount, from Linux 6.18 on (commit d3906d8f3cee) | It works on 7.3 with `-o blkdev,fsname=/dev/loopN` (`test_kernel_syncfs.py`). **So on 6.18 to 7.3, with root, the limit is a choice.** It is not automatic, because the mount's source must then be a block device and its type `fuseblk`: `mount -a` recognizes a mount by its source, and the helper and the commands by its type. |
| a dirty inode as a signal | Only `FUSE_WRITEBACK_CACHE` makes a write dirty an inode, and the kernel then ignores other mounts' sizes (`inode.c:332`). |
| a dirty mapped page as a signal | `syncfs` would send its WRITE, but not wait for the reply: 6.12 ends the writeback once it has copied the page, and 7.3 exempts FUSE from that wait (`SB_I_NO_DATA_INTEGRITY`, by the kernel's mailing list). |

**Second check.** It holds for a mount of the type `fuse`, and added the last row. The default, without `buffered_writes`, is right on every kernel. With the option, the only refusal is that of the option itself,
on every released kernel. An automatic `fuseblk` mount would help only root on 6.18 to 7.3, would need a loop device, which containers lack, and would break existing `fstab` lines. So it stays a choice there.

## A thread that stalls after a reply

A timeout is relative. The calling thread adds it to the current time when it runs again (`fuse_time_to_jiffies`, `fs/fuse/dir.c:103`, called at lines 261, 451 and 1294), and tells nobody.
Take a run in which the thread applies the reply at once and exits, and one in which it stalls for a time T first. The mount sees the same requests until T. It must release the lease at some time in the first run, and the servers end it
after 1 s anyway, so for a larger T the second run caches the name after a foreign rename. An invalidation at the release does not help: line 261 sets the timeout again afterwards.
Only a timeout of 0 is safe, which is `-o no_leases`. `test_old_name_is_gone_after_a_thread_has_stalled_in_its_lookup` stalls the thread behind a real-time process, and showed the old name.
The same gap lets a stalled truncation apply its size late (`fuse/page_cache/resizes`); that has no test.

**Second check.** It holds for a mount that is stopped as well. A running one could unhash the name at the end of each lease (`fs/fuse/dir.c:1392`), after which line 261 has no effect.
That detaches the mounts below every busy directory, and needs the parent's lock, which the stalled thread can hold. `FUSE_NOTIFY_INC_EPOCH` of Linux 6.16 needs no lock, but detaches them too (`busy-directories.md`).

## A call of over 256 pages

A request holds at most `fc->max_pages`, which cannot exceed 256 before Linux 6.13 (`fs/fuse/fuse_i.h:39`, `inode.c:975`). `fuse_direct_io` sends the parts one by one, each after the reply to the previous one (`file.c:1631` to `1675`),
and `struct fuse_write_in` has no mark for a part. One `writev` of 512 one-byte buffers and two of 256 send the same two requests. In the second run, the first call must be durable and visible at its reply; in the first run it must not be visible.
Any request of 256 bytes or more can be such a part, so a refusal would refuse nearly all writes. Test: `test_split_write_is_atomic_without_thread_ids`.

**Second check.** That proof holds only for a call that `/proc` does not show. For the others the limit is fixed (`fuse/caller/split_calls`, `test_kernel_split_calls.py`): the first part performs the whole call.

| which requests are inspected | verdict |
|---|---|
| those of nearly 1 MiB | It covers an unaligned buffer, but 256 buffers of one byte fill a request too. |
| those of 256 bytes or more, on the event loop | Not built. A read of `/proc/PID/syscall` waits until the thread has left its processor. |
| **the same in a thread, and only if the connection's requests are too small** | Chosen. |

A mount by root on Linux 6.13 or later inspects nothing. Medians in µs on 7.3, in three alternating runs on a busy machine:

| | publish of 4 KiB | cached read of 4 KiB | cached read of 600 KiB |
|---|---|---|---|
| requests of 2,304 pages | 4766, 5428, 7341 | 30, 30, 28 | 196, 196, 246 |
| requests of 256 pages | 4568, 7505, 3864 | 140, 79, 101 | 242, 284, 219 |

## A read into a shared mapping

The kernel pins the buffer (`fuse_get_user_pages`, `fs/fuse/file.c:1545`), and sends a READ without its address. Each `mmap` of a descriptor with `FOPEN_DIRECT_IO` drops all pages of its file (line 2647), and `invalidate_inode_pages2_range`
(`mm/truncate.c:628`) ignores pins. The bytes then go to a page that has left the file. For a call that `/proc` shows, the mount writes them itself (`bugs/read-into-mapping-loses-data.md`).

| option for the other calls | verdict |
|---|---|
| no `FOPEN_DIRECT_IO` | An `mmap` of any descriptor of the file drops the pages, so all would have to be cached, and cached reads tear. The mount's own invalidations would still drop pinned pages. |
| delay the reply to the writeback | The drop can precede the READ, and the `mmap` holds a lock that the pin needs. |
| keep references to the dropped pages, by `FUSE_NOTIFY_RETRIEVE` and `splice` | It would be a fix, but every request must then fit a pipe, and one of 256 pages exceeds the largest pipe of a user. A `splice` from a cached descriptor avoids that, but each read would still compare all pages of the last 10 s. Not built. |
| EIO | Few programs repeat it, and a read into private memory can be refused too. |
| **EINTR if a writeback may have overtaken the pin** | Chosen. A pin dirties its page, so a writeback precedes the drop. The pin is later than the thread's previous read, so the repeated call succeeds unless there is another writeback. |

If `/proc/PID/maps` is readable, as for io_uring and 32-bit programs, any writeback of a file that the process maps counts. That closes the case, except before Linux 6.16 for a writeback whose copy is made between the check and the reply.

**The source is on another file system or mount.** The pin sends at most the page reads of a store, and the read sends nothing (`test_direct_read_from_another_file_system_is_saved_beside_another_mmap`).

**`/proc` hides the caller.** In run 1 a program stores to a page and then reads into that page. In run 2 it stores to the page, and any program reads into private memory. With an `mmap` or an unlock beside them, both send one WRITE of the
same changed page and one READ. Run 2 is each transaction of SQLite's WAL mode, so a refusal would fail every program's reads on such a mount, and `fread` repeats none. The mount refuses after the writeback of an *unchanged* page,
which a store rarely causes and a pin usually does.

**Second check.** The first case holds: the mount cannot know when the bytes have arrived. The second was no proof, because the mount can ask for more than those requests.

- A page stays in its file until the reply to its WRITE. That reply now waits for the pending reads of hidden callers, and `FUSE_NOTIFY_RETRIEVE` then shows what they have written. A read that takes over 1 s is refused instead.
  So a read into a changed page is saved, and one into private memory succeeds (`test_read_into_a_page_is_saved_beside_one_mmap_without_thread_ids`, `test_simultaneous_writebacks_of_changed_pages_refuse_no_read_without_thread_ids`).
- Before Linux 6.16 the WRITE has a copy, and the page can be dropped and allocated again meanwhile. The check at `fs/fuse/dev.c:1792` may be missing there, so retrieved bytes are not saved: a difference gives EIO.
- A refusal used to clear the next read of the whole process. It now clears only a read of the same file and offset, so each read within 10 s of such a writeback is refused once.

**A request that arrives late.** The mount assumed at most 10 s between a pin and its READ. A buffer whose second page belongs to a stopped mount disproved that, and lost the first page for AIO and io_uring
(`test_read_is_saved_if_its_request_arrives_long_after_the_writeback`). For a caller with readable mappings the bound is now exact: the reply to the thread's previous read, or else the thread's start.
A thread is therefore inspected once after each writeback, and no longer for 10 s after each page read.

**Before Linux 6.16, a copy between the check and the reply.** The WRITE has a copy (`fs/fuse/file.c:2121`), and can be queued while the mount replies. So on those kernels each read is inspected while any file may have a writable mapping.
If the buffer is not found, the mount sends a barrier after the reply. For each WRITE of a file that the process maps, up to 0.25 s after that barrier, it retrieves the pages. If they differ or are gone, `msync` and `close` give EIO.
`test_read_by_io_uring_is_saved_or_reported_if_its_reply_overtakes_a_writeback` holds the reply with `strace`. The error can be needless, if the program reads, unmaps and maps again at once.
On an emulated Linux 6.12, both cases lost the page before, and pass now. `test_asynchronous_read_into_a_mapping_is_saved_beside_another_mmap[submit_io_uring]` failed there in one of two runs, which was stopped before it printed the cause; it may be such an error.
`test_simultaneous_writebacks_of_changed_pages_refuse_no_read_without_thread_ids` gets refusals there, with and without this change. Their cause was not traced.

### Impossible: the read of a hidden caller arrives after the writeback

1. `fuse_direct_io` pins the buffer (`fs/fuse/file.c:1636`, `1545`) and only then queues the READ (`1647`). It sends nothing before, and holds no lock of the mapped file in between. `struct fuse_read_in` has no address.
2. The time between the two has no bound: the thread can be preempted, or fault on a later page of the buffer.
3. The pin of a page that a store has made writable causes no fault. So it leaves no trace in any request, nor in the page's bytes.
4. An `mmap` writes the page back and drops it, whatever its pins (`file.c:2647`, `mm/truncate.c:681`, `574`). An error in the reply to that WRITE does not keep the page (`file.c:2557` to `2561`).
5. A successful reply to the READ ends the call, and no reply makes the kernel pin again: the restart codes are rejected (`fs/fuse/dev.c:2038`).

Take three runs. In each, a program stores to page X, and another thread maps the file, so the mount gets one WRITE of the changed page.

| run | the read |
|---|---|
| 1 | There is none. |
| 2 | It has pinned X before the WRITE, and its READ is queued at a later time T. |
| 3 | It has pinned private memory, and its READ is queued at T. |

Until T the runs are equal. In run 1 the mount must answer the WRITE, or `mmap` hangs, and must give up any reference to X that it has taken, or its memory grows with every writeback. Let T be after both.
Then runs 2 and 3 send the same READ, and `/proc` shows neither caller. A success loses the bytes in run 2, where they go to a page that has left the file. An error fails run 3, which is any read of any program
at any time after a writeback, and the repeated read is again run 3. So the mount must choose between this loss and refusing every read for ever.

The proof covers the three cases that remain:

- A changed page, as above: `test_read_is_saved_if_its_request_arrives_after_the_writeback_without_thread_ids`.
- An unchanged page, which the mount takes for a pin. It refuses each read once for 10 s, so T is later, or is the time of the repetition: a second thread's read of the same offset has the same lock owner, and equals it.
- Before Linux 6.16 the writeback ends at the copy (`file.c:2193`), so the page is dropped without any reply. The READ may then have arrived, but a mount that is not running cannot look at its queue between its last check and its reply.

The proof does not exclude a remedy for a bounded T. The present one covers a READ that is queued before the page has been saved. Longer bounds were rejected by reasoning:

| remedy for T up to 0.25 s | cost |
|---|---|
| Delay each reply to a WRITE. | An `mmap` or an unlock writes back page by page, so each dirty MiB takes 64 s. It also fails if the pin waits for that page's lock. |
| Refuse each read once after any writeback. | `fread`, `execve` and the dynamic loader repeat no read, so one SQLite connection would fail other jobs. |
| Hold references to written pages, by `splice`. | Each read must first unmap their successors, and then compare all pages of the last 0.25 s. A user's pipe holds 256 pages. |

## Other limits

| case | proof |
|---|---|
| A caught signal does not end `sendfile` in an outage, if the mount cannot inspect the caller | `filemap_splice_read` waits for a page, not for a request. Only `/proc` shows the signal. |
| `fgetxattr` returns an ACL from before another mount's change | The kernel answers from its ACL cache without checking a timeout. See [ACLs](acls.md#what-stays-stale). |
| Callers hang if the mount and its notifier are killed together | The notifier's thread waits uninterruptibly inside a write to the device, which keeps the connection alive. A third process can be killed with them. The notifier now has its own session, so a signal to a process group no longer does that. |

The only complete measure for mappings is to refuse shared ones, as Linux 6.1 does. That was rejected: mold, SQLite's WAL mode, LMDB and `numpy.memmap` then fail.

## Other kernels

The tests of the fixes to pages ran only in part under emulation, on an overloaded machine. On Linux 6.12, 9 passed and 2 failed; on 6.1, 12 passed and 2 ended with an error.
Both runs were stopped before they printed the causes. Those four tests passed when run alone on a later commit, so timeouts are likely, but that is unconfirmed.
A later run, with its failures, is in [another entry](verification-runs.md#the-mount).

`test_exit_with_locks_on_many_mapped_files_blocks_nothing` had exceeded its 120 s twice on Linux 6.12. A third run, of d216006, sampled the kernel stacks every 17 s.
Each sample showed a later step of the test, with the mount and the three servers busy, and it passed in 103 s. So the emulator's speed explains the timeouts.

### Runs of 4cee4ac and b049d7d

An independent model-run test of the acceptance suites ran 4cee4ac. Its failed and missing tests then ran on b049d7d. All were emulated at load averages of 75 to 160, and stopped at a deadline.

| kernel | tests | passed | skipped | known issues | failed | not run |
|---|---|---|---|---|---|---|
| 6.1 | 4cee4ac, with a few second runs | 55 | 39 | 11 | 11, and 1 error | about half |
| 6.1 | its 10 failed tests | 8 | 0 | 1 | 1 | 0 |
| 6.1 | 118 missing or new tests | 61 | 22 | 19 | 2 | 14 |
| 6.12 | 4cee4ac, with a few second runs | 71 | 0 | 11 | 18, and 1 error | about half |
| 6.12 | its 16 failed tests | 12 | 0 | 2 | 2 | 0 |
| 6.12 | 133 missing or new tests | 81 | 3 | 25 | 2 | 22 |

On each kernel, two of the failed tests ran twice, and passed twice.

| failure of b049d7d | kernel | cause |
|---|---|---|
| `test_revoked_search_permission_applies_at_once` | 6.1 | Timeout of 300 s. It passed on 6.12. |
| `test_one_of_several_identical_renames_succeeds[same_pid_namespace-directory]` | 6.12 | Timeout of 300 s. It passed on 6.1. |
| `test_exit_with_locks_on_many_mapped_files_blocks_nothing` | 6.12 | Its limit of 120 s, as above. |
| `test_a_replaced_name_is_not_stale_through_overlayfs` | both | `run_in_kernel.sh` did not load `overlay`. With the module, the test shows its known issue on both. |
| `test_renames_that_queue_for_seconds_onto_a_moving_directory_give_no_transient_error` | both | Timeout of 300 s on 6.1. **ESTALE on 6.12.** |

That ESTALE is an open bug. Its likely cause is `kRetryTimeout`: a repeated call whose request comes over 1 s after its lookup counts as a first attempt.
`test_rename_onto_a_moving_directory_succeeds_on_a_stalling_mount` stops the mount for 1.1 s at a time, and got ESTALE in 2 of 8 runs on Linux 7.3. No fix was tried.

With 4cee4ac on 6.12, two cases of `test_new_name_publishes_no_unsaved_page` got success instead of ENOSPC, in runs of about 100 s. The kernel writes back dirty pages after 30 s,
so a slow set-up saves them before the servers are full. With `vm.dirty_writeback_centisecs=0`, all three cases pass; the first table counts that run.
A probe with default writeback read the 4 MiB on the other mount, for a rename of the file and one of its directory:

| from the store until the servers are full | saved before the rename | rename | new name |
|---|---|---|---|
| 14 s and 10 s | 124 and 128 KiB | ENOSPC | absent |
| 59 s and 49 s | 4 MiB | succeeds | all 4 MiB |

Another probe on 6.12 ran the loops of three tests that had timed out, for 35 s each. None stalled: `stat` after `chmod` made 143 rounds (at most 0.5 s each), `link` 29 (2.5 s), and `SEEK_END` 704 (0.4 s).

## Options that were rejected by reasoning, and built later

Merging the bytes of a page that differ from what the kernel had read is right under a lease (`page-leases.md`). Refusing a write at an outdated cached size needed an exact history of sizes (`uninspectable-callers.md`).
