# A writeback failed after an append that had preceded the read of its page

Found by an independent model-run test of the mount.

**Symptom.** `msync` gave EIO and lost the store, although nobody had changed the page since its read.

**Cause.** The hash covered the 200 bytes that were read, and the comparison only the 100 below `i_size`.

**Fix.** A hash has a length, and the save reads the whole stored page.

**Test.** `test_writeback_keeps_an_append_that_preceded_the_page_read`.

**Cost.** None is known.
