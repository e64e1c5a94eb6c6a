# A rename published a mapped frame before its pages were saved

Found by an independent model-run test of [the kept pages](outage-discards-mapped-pages.md), which had introduced it.

**Symptom.** With `outage_timeout`, a job closed its frame, stored into the mapping, and called `munmap` and `rename` during an outage of 8 s. Another mount read 11 MiB of zeros under the final name.

**Cause.** `munmap` used to wait for the outage. It now returns once the mount has the pages, and sends no request that could wait for their save.

**Fix.** `rename` and `link` wait for the unsaved pages of their file, and fail with the error of the save. The rename of a directory waits for those of the files below it, and of
files whose directory the mount does not know. A job that announces the frame in another way still needs `msync`, `fsync` or `close` first, as the documents say.

**Test.** `test_new_name_publishes_no_unsaved_page`.

**Cost.** While a created file has unsaved pages, the rename of any directory on its mount can wait or fail.
