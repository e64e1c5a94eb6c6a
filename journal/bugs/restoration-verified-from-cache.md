# A restored index block was verified from the page cache

**Found by** an independent model-run test of the storage fixes. A sector that accepted the overwrite but stayed unreadable was "restored" eight times, after which the store was unusable.

**Cause.** `RestoreTableFile` read its own write back from the page cache, so its check never failed. Each restoration counted towards the limit of salvages.

**Fix.** It drops the cached pages first, so that such a table is salvaged at once.

**Test.** `test_table_sector_that_stays_unreadable_is_salvaged`.

**Cost.** A restoration drops the table's cached pages, and reads one block from the disk.

The same test found that a damaged `CURRENT` still makes a store unusable on a disk with one or two free blocks, where the failed open leaves a second, nonempty MANIFEST.
No fix was tried: `test_damaged_current_file_beside_a_second_manifest`.

The cases that are left open above were later fixed, or proved impossible: see [destroyed-copies.md](../destroyed-copies.md).
