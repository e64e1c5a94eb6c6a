# What the kernel's cache still makes impossible

The kernel's functions were read in Linux 6.12 and in a recent tree of the FUSE maintainer, by an independent model-run study. The runs were on Linux 7.3.
Each case has an expected-failure test, in `tests/cluster/test_kernel_limits.py` or `test_kernel_saves.py`.

| case | proof |
|---|---|
| A mapping, and `sendfile` on Linux 7.3, show old bytes | A cached page has no expiry, and its use sends no request. With the mount stopped, both returned old bytes 5 s after a foreign write. |
| AIO reads, `copy_file_range`, `FIONREAD` and locks relative to `SEEK_END` use the cached size | `fuse_direct_IO` and `generic_copy_file_checks` return 0 from `i_size` before any request, so not even an error is possible. The other two were only observed. |
| A pinned read into a shared mapping, by io_uring or another file system, beside a second `mmap` | `fuse_file_mmap` calls `invalidate_inode_pages2`, which ignores pins, and the mount never learns the buffer's address. |
| `RWF_APPEND` by io_uring | The request equals that of a `pwrite` at the cached size, and the flags are not among the arguments of the caller's system call. |
| A caught signal does not end `sendfile` in an outage, if the mount cannot inspect the caller | `filemap_splice_read` waits for a page, not for a request. Only `/proc` shows the signal. |
| A conflict after the last `close` is not reported | `fuse_vma_close` has no result. The mount logs it. |
| `syncfs` does not wait for buffered writes | `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, which only virtiofs and fuseblk get. The opt-in flag `FUSE_HAS_SYNCFS` belongs to protocol 7.47, and Linux 7.3 has 7.46. The mount received no request, and `syncfs` returned 0 during an outage. |
| A call of over 256 pages tears before Linux 6.13, or without root | The kernel splits it, and the requests do not show that they belong together. |
| Callers hang if the mount and its notifier are killed together | The notifier's thread waits uninterruptibly inside a write to the device, which keeps the connection alive. A third process can be killed with them. The notifier now has its own session, so a signal to a process group no longer does that. |

A lease on cached pages, with a recall that drops them before a foreign write is acknowledged, would end the first two cases for a running mount. It cannot cover a frozen one,
which drops nothing. One was built and reverted: see `bug-cached-pages-outlive-foreign-write.md`.

The only complete measure for mappings is to refuse shared ones, as Linux 6.1 does. That was rejected: mold, SQLite's WAL mode, LMDB and `numpy.memmap` then fail.

## Other kernels

The tests of the fixes to pages ran only in part under emulation, on an overloaded machine. On Linux 6.12, 9 passed and 2 failed; on 6.1, 12 passed and 2 ended with an error.
Both runs were stopped before they printed the causes. Those four tests passed when run alone on a later commit, so timeouts are likely, but that is unconfirmed.
A later run, with its failures, is in `docs/verification.md`.

`test_exit_with_locks_on_many_mapped_files_blocks_nothing` had exceeded its 120 s twice on Linux 6.12. A third run, of d216006, sampled the kernel stacks every 17 s.
Each sample showed a later step of the test, with the mount and the three servers busy, and it passed in 103 s. So the emulator's speed explains the timeouts.

## Options that were rejected by reasoning

| case | option | why not |
|---|---|---|
| a conflict after the last `close` | merge the bytes that differ from what the kernel had read | A store of the old value over another mount's byte equals no store, so it would be lost, now also with `msync` and without an error. |
| `RWF_APPEND` by io_uring | refuse every uninspectable write at an outdated cached size | That is also the ordinary request of containers that write their own ranges of one file. |
