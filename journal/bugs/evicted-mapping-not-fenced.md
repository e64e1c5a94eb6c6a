# An evicted holder's mapped write landed under its successor's lock

Found by an independent model-run test of names and locks.

**Symptom.** `msync` succeeded after the eviction if a second program of the mount had mapped the file.

**Cause.** The kernel sends a writeback with the handle that mapped the file last, and the fence covered only the locks of that handle.

**Fix.** A save carries all the grants that the mount has on the file.

**Test.** `test_writeback_through_the_handle_of_another_program_is_fenced`.

**Cost.** One program's lost lock fails the writebacks of all programs of its mount on that file, until it closes the file.
