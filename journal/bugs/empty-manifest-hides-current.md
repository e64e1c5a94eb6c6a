# A damaged CURRENT made a store on a full disk unusable

**Found by** an independent model-run test of disk faults on a full ext4.

**Cause.** The open for writing failed with ENOSPC and left an empty MANIFEST. The read-only open then found two, and relied on `CURRENT`.

**Fix.** An empty MANIFEST does not count.

**Test.** `test_damaged_current_file_beside_an_empty_manifest`. **Cost.** None.
