# Page leases failed with many files, many pages, or writers that also map

**Found by** an independent model-run test of the mount's caches.

| symptom | cause |
|---|---|
| Above about 280 mapped files, a busy node read unchanged pages again and again. | Each renewal posted one message for each file to the notifier's socket. A full socket ended the lease. |
| With 16,000 mapped files, mappings showed old bytes for up to 2.3 s, and 0.5 s if the mount was stopped. | Thousands of leases ended at once. Each had its own thread, and each completion woke all others. Nothing bounded the work before one expiry. |
| A mapping with many dirty pages showed old bytes for 0.5 s. | The invalidation writes them back one by one, and the recalled lease could not be renewed. |
| Mounts that wrote and mapped one file waited for each other for 30 s. | A page read joined the lease, and then waited for its turn behind an own write, which waited for the other mounts' leases. |

**Invariants.** A change passes a running holder only when no program there can use an old page. No lease waits for an own change.

**Fix.**

- The deadlines are in shared memory (`fuse/page_cache/deadline_table`), so a renewal sends the notifier nothing and cannot fail. One message for a renewal was rejected: the socket can still be full, and queued deadlines would need an order with those of page reads.
- A mount leases at most 8,192 files, and ends the lease with the oldest read. At most 32 invalidations run that nothing waits for. The watchdog drops the files in eight batches, and starts 25 µs earlier for each.
- A holder extends a recalled lease during its invalidation. That ends when the pages are dropped, when the watchdog has dropped all that are not locked, or after 10 s without a writeback. So a blocked invalidation costs one lease, as before. An extension beyond the deadline of a move is a late lease, which the seal waits for.
- A stopped mount cannot extend. Each request therefore names the time that its cached pages need, 6 µs each and at most 10 s, and a replica adds that to the expiry. A bound on the pages was rejected: 0.1 s allows about 64 MiB.
- A page read takes its turn first, and joins the lease afterwards. A later wait for a turn does not delay a recall. Only attempts that had grants double that delay.

Both new fields may be ignored, so an older server behaves as before.

**A wrong guess.** 2 µs for a page was too little. At a load average of 180 on 32 cores, a running mount dropped 4 GiB in 1.4 and 2.0 s, and a stopped one still had the last page after 2.7 s in one of two runs.

**Tests.** `PageInvalidationRuleTest` removes each of the two new rules. `PageInvalidationTest` has the limit and the turn. The five reproducers in `tests/reproducers/caches` pass: 0 pages read again instead of 26,134, and 670 writes for each writer in 30 s, of at most 0.1 s, instead of 12.
With 50,000 mapped files, one round each of the running mount, which shared one core with its notifier, and of the stopped one showed no old byte. With 4 GiB of clean pages, a write took 1.2 to 1.3 s beside a running holder and 7.0 to 7.2 s beside a stopped one, and found the last page dropped in 4 of 4 runs.

**Cost.** Above 8,192 files with pages, some faults repeat. A writer waits for the whole invalidation. A dead mount delays changes of its mapped files by 1.6 s more for each GiB of its cached pages, up to 10 s. The notifier wakes 40 times a second. During an invalidation, unsaved pages can exceed their limit by the file's dirty pages.

**Still open.** The added time does not outlast a restart of the replica, or the move of the slot, so a stopped mount with many pages can show old bytes beside one of those.
