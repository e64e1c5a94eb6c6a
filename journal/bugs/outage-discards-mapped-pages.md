# A failed writeback discarded mapped pages

Found by an independent model-run test of the mount.

**Symptom.** Any process that exited during an outage of 8 s made the mount lose the dirty pages of a file, also with `outage_timeout=900`.

**Cause.** A writeback was served like a write of whichever thread had started it, and could fail. The kernel marks the pages clean whatever the reply.

**Fix.** The mount keeps the pages, answers with success at the first failure or once an outage is confirmed, and repeats the save in a task without a caller. Page reads are served from the kept bytes.
`fsync`, `close`, an unlock and an overlapping `read` wait for the save and report its error. A save whose outcome is unknown is recognized later by its hash.
Above 256 MiB of kept pages, or 512 MiB for a file with at most 1 MiB, a failed writeback is still discarded and reported.

**Test.** `test_pages_of_a_process_that_exits_in_an_outage_are_saved`, `test_full_set_keeps_a_small_file_and_bounds_a_large_one`.

**Cost.** Up to 512 MiB of memory, and one copy of each page. `fsync` is now a request. `syncfs` and `sync_file_range` no longer see a failure. On a full set, a file with unsaved pages stays locked.
