# A fault in the last page raised SIGBUS beside a truncation

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** Readers of a byte that was always inside the file died after 7 to 500 truncations by another mount, if the file also grew again.

**Cause.** The kernel lowers its size by zeroing the rest of the last page, for which it waits on the page's READ. If the file had grown meanwhile, that READ's bytes would be zeroed, so the mount failed it. The kernel repeats a READ only once.

**Fix.** **Invariant:** the file does not grow between the choice of a lower size and the end of the kernel's truncation. The lease already kept other mounts out. The reload now also keeps the read's turn, so own changes wait and further page reads pass them. A page read under a lock no longer reads the inode again, which had completed the change that waited for the lease.

**Test.** The reproducer `last_page_fault_raises_sigbus`: 3,348 truncations without a signal.

**Cost.** A write waits for that reload, at most for a lease.

**Still open.** If the mount stalls for a lease during the reload, the file can grow. Either answer to the READ would then show zeros for acknowledged bytes, so it still fails.
