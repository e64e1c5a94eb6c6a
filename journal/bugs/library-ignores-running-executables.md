# The library overwrote running executables, and a new executable ran while it was written

**Found by** a review of the documents, which admitted both as exceptions to the promise of ETXTBSY. Tests then showed both on the released build: `Open` and
`Truncate` of the library succeeded on a file that another client was executing, and a second mount ran a new file that was still open for writing.

**Cause.** Only the mount took part in the markers of `client/executables`. It also deferred the writer's marker of a new file by up to a second, to save messages.

**Fix.** The library's `Open` for writing and its truncation by path use the same markers. The creation of a file with an execute bit returns once its marker is stored.

**Tests.** `LibraryExecutablesTest.FileIsEitherExecutedOrChanged` and `test_a_new_file_cannot_be_executed_in_its_first_second`.

**Cost,** not measured. For files with an execute bit only: a creation has one more round to disk, the library's `Open` for writing has three more rounds, and an execution on another
mount waits up to 1 s after the writer's close. The library's truncation by path reads the inode first. `PublishFile` is unchanged.
