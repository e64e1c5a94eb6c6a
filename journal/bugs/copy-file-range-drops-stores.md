# `copy_file_range` discarded stores to other bytes of a mapped page

Found by an independent model-run test of the mount.

**Symptom.** A quarter of the increments of a mapped counter were lost beside 200 copies into its page, without an error.

**Cause.** After the reply, the kernel removes the range's whole pages from its cache, without a writeback.

**Fix.** If the destination has an `O_RDWR` handle, the mount updates the source node and answers EOPNOTSUPP. The kernel then copies with ordinary writes.

**Test.** `test_write_into_a_mapped_page_loses_no_store[copy]`.

**Cost.** Such a copy goes through the page cache, in smaller writes.
