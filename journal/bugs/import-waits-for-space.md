# The last copies stayed in a store that was set aside on a disk over half full

**Found by** an independent model-run test of last-copies-set-aside.md. The files stayed unreadable, and the set refused writes.

**Cause.** The ordinary repair filled the free space before the import started. The import then waited for space, and the deletion of the old store for the import.

**Fix.** With all records, the import may use the reserve down to 25%, where repair stops at 50%. While the rebuild needs the space, it deletes each old segment once the needed blobs are durable in the new store,
which returns at least what the import took. Without space it skips a segment and goes on, because a later one may hold only blobs that repair has copied already.

**Test.** `LastCopiesAreImportedOnceRepairHasFilledTheDisk`, in which the old store now takes space on the simulated disk.
On real processes with 300 MiB on ext4 disks of 512 MiB, one run each, 9 of 10 files gave EIO without the fix and none with it.

**Cost.** An operator can no longer use the old store once the first segment is deleted.
