# Mappings and `sendfile` show old bytes, and several calls use an old size

Listed among the known bugs at the start of the round.

**Symptom.** After another mount's write has returned, a mapping and `sendfile` give the old bytes. AIO reads, `copy_file_range`, `FIONREAD`, locks relative to `SEEK_END` and `RWF_APPEND` by io_uring use the old size.

**Cause.** The kernel uses its pages and `i_size` without a request, and the mount updates them only during one.

**Failed attempt.** Commit da7f354 gave each open file a page lease. After its commit, a writer asked the replicas to make the holders update their nodes, and waited up to 1 s for that.
The expected-failure tests passed with it. Commit 9f41c07 reverted it, because an independent model-run test found:

- A late reply restored an old size.
- Dirty pages outlasted a recall.
- Truncates on two mounts waited 1 s for each other.
- A holder's `futimens` slowed another mount's appends to 104 ms.

`test_signal_ends_the_wait_with_eio_if_the_outcome_is_unknown` also got EINTR once. No second attempt was made.

**What no lease can fix.** A frozen mount drops nothing, and a cached page has no expiry. Nobody recalls a change whose client has died before its reply. See `kernel-limits.md`.

**Fix of the pages.** See `page-leases.md`. The sizes remain.

**Test.** `tests/cluster/test_kernel_page_leases.py`, and the expected failures in `tests/cluster/test_kernel_limits.py`.
