# A write beside a mapping of the same mount discarded its stores

Found by an independent model-run test of the mount, and by one with real programs.

**Symptom.** With a mapped counter and 200 appends to its page, about 30% of the appends failed with EIO, and as many increments were lost.

**Cause.** The kernel drops the page before a direct write and after it. A fault in between read the old bytes, and the writeback took the mount's own write for a foreign one.

**Fix.** Page reads, saves and own changes of a node take turns. A change rehashes its edge pages, and records its range, which a writeback of an older page takes from the servers.
The mount then drops the range itself. Keeping the bytes that were read, and merging, was rejected: the kernel evicts pages without notice, and a merge misses a store of the old value.

**Test.** `test_write_into_a_mapped_page_loses_no_store`.

**Cost.** A write to a file with cached pages takes one notification more, and a read of up to two pages if they may be mapped. With `buffered_writes`, such a file is not buffered.
