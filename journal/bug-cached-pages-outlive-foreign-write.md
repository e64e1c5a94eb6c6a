# Mappings and `sendfile` showed old bytes, and several calls used an old size

Listed among the known bugs at the start of the round, as K13 and K14.

**Symptom.** After another mount's write had returned, a mapping and `sendfile` gave the old bytes. AIO reads, `copy_file_range`, `FIONREAD`, locks relative to `SEEK_END` and `RWF_APPEND` by io_uring used the old size.

**Cause.** The kernel uses its pages and `i_size` without a request, and the mount updated them only during one.

**Fix.** Page leases, as in `docs/architecture.md`. The recall follows the commit, for two reasons: the new size is not known before it, and a file that changes all the time must still get its lease.
Updates without a request made three old races likely, so these are closed too:

- The kernel can derive an `RWF_APPEND` offset from a size that an update replaces before the request arrives. The mount remembers the replaced sizes until the next write.
- The rollback of a failed AIO write can use any size since its announcement. A first version kept sizes from before the announcement, and skipped a real `ftruncate`; `test_stat_beside_a_truncate_leaves_the_truncated_size` showed that.
- An evicted SQLite connection died when its pages were dropped, because its page reads are fenced. The update now waits for the close.

**Test.** `tests/cluster/test_kernel_page_leases.py`, of which 13 cases failed on the previous build, and the former expected failures in `test_kernel_limits.py`. None sleeps between the change and the read.
`test_writeback_after_an_own_change_undoes_no_foreign_write` now stores before the foreign write. In the old order the page is current, so there is no conflict left to detect.

**Cost.** A change of a file that another mount has open takes three more round trips, and one read of the inode on each such mount. A frozen holder delays one change by 1 s.
A holder's recent `ftruncate` or `chmod` can delay one by 0.25 s. Each `open` reads the inode, and the first `open` and last `close` each send three one-way messages. The wire format has four new requests.

**Still open.** A frozen mount drops nothing, and a cached page has no expiry: `test_cache_of_a_paused_mount_is_current`. A mount that is cut off could drop its pages, but every running binary would then die of `SIGBUS` in an outage, and no notification
makes the use of `i_size` fail. Nobody recalls a change whose client has died before its reply. A change that races with `open(O_CREAT)` on another mount can stay unseen there for 0.5 s.
