# A long publish used the directory that it saw at its start

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** `PublishFile` and `put` replaced a frame in a directory that had been renamed or made read-only during the copy.
- **Cause:** The path was resolved, and the directory's inode read, before the first byte.
- **Fix:** Both are repeated after the content is stored, just before the link. The library publishes into whichever directory the path now leads to.
  `put` refuses another directory, because a symbolic link could otherwise redirect a copy that root makes into a user's tree.
- **Test:** `LibraryPathsTest`, and `test_put_leaves_a_directory_that_was_renamed_during_the_copy`. It fails with 8e6d415, and the finder's script now
  passes.
- **Cost:** A second walk of the path for each publish: local under leases, and one round for each component without them. `put -r` walks the whole
  destination path for each file, and that path is now limited to 4,096 bytes. Not timed.
