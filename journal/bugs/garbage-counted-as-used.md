# The space of deleted files stayed used on a busy set

**Found by** an independent model-run test of the store.

**Symptom.** After half of 880 MiB was deleted beside five small publishes a second, `statfs` showed 67 MiB, `status` stayed degraded, and `fallocate` of 300 MiB gave ENOSPC, although writing them succeeded.

**Cause.** The available bytes were the free blocks, and a store that is never idle keeps up to 75% garbage until space runs low.

**Fix.** The reported figure adds the garbage that compaction will free: the segments' bytes less the live ones, an eighth of those, and one segment. `statfs`, `status`, `fallocate`, placement and the rebalance plan all use that report.
The admission of writes still uses the free blocks, and a store that refuses writes reports 0.

**Test.** `deleted_space_stays_used_on_busy_set.py`. **Cost.** None.
