# `msync` on a slow link never returned beside another mount's writes

Found by an independent model-run test of the clients.

**Symptom.** `msync` waited as long as a near mount kept writing other pages of the file. So did a `write` by the holder of an exclusive POSIX lock on another file.

**Cause.** Both writes require the version that they have read. A merge of the file's edits voids that version whatever its range, and the near mount merged within each round trip of the distant one.

**Fix.** From the third attempt on, the writer keeps the inode's FIFO lock between its read and its write. A repeated save fetches no bytes whose extents are unchanged.

**Test.** `WritesToAnotherRangeDoNotStarveCompareAndWrite`, and `tests/cluster/test_kernel_slow_links.py`. With 150 ms of delay, neither call had returned after 20 s on the previous build; the tests now take about 5 s.

**Cost.** Such an attempt delays the file's other writers by up to three more round trips of the distant mount, and by at most the 2 s of a reservation.
