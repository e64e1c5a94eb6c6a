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

## Options that were rejected by reasoning

| case | option | why not |
|---|---|---|
| a conflict after the last `close` | merge the bytes that differ from what the kernel had read | A store of the old value over another mount's byte equals no store, so it would be lost, now also with `msync` and without an error. |
| `RWF_APPEND` by io_uring | refuse every uninspectable write at an outdated cached size | That is also the ordinary request of containers that write their own ranges of one file. |
