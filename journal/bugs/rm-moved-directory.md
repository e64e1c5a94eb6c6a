# `rm -r` emptied a directory that had left the tree

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** A shot that was moved from `/scratch` to `/final` during `rm -r /scratch` lost its frames.
- **Cause:** rm descended by the file id of an old listing page.
- **Fix:** rm looks the directory's name up before its first removal, after each subdirectory, and every 256 entries. It skips a directory whose name
  has gone. It checks only the directory that it is in: a check of all ancestors would be quadratic in the depth. A move of that directory can still
  cost up to 512 entries, and a move of an ancestor the subdirectory that rm is in; coreutils' rm continues to the end in both cases. `get -r` had the
  same mistake.
- **Test:** `test_rm_leaves_a_directory_that_was_moved_out_of_the_tree`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** One lookup, usually leased, for each 256 entries and each subdirectory. Not timed.
- **Second attempt:** An independent model-run test of the fix found that the check of the innermost directory lost all 5,872 frames of `shot/frames`
  when `shot` was moved. rm now checks all components below its argument every 256 entries, or once in as many entries as it is deep
  (`test_rm_stops_below_a_directory_that_was_moved_out_of_the_tree`). A move of an ancestor of the argument moves the whole tree, and is not checked.
- **Third attempt:** Until its next check, rm also removed files that were created after the move, and had never been in the tree. Down to depth 256, each page of a listing now makes the check due
  (`test_rm_keeps_files_that_were_created_after_their_ancestor_left_the_tree`, which failed in 2 of 3 runs with 4cee4ac). That costs one leased lookup for each page and level.
  The names that it still removes were in the tree during the command, so the result is that of a slightly later move.
