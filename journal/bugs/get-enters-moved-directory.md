# `get -r` entered a directory that had left the tree

**Found by** an independent model-run test of the clients.

**Symptom.** 100 listed directories were moved into a private one, and each got a new file there. `get -r` copied 99 or 100 of those files, and succeeded.

**Cause.** The command uses the listed file id if the name is gone, so that it [omits no renamed directory](commands-stale-listing.md).

**Fix.** It fails if such a directory also has another parent. Skipping it would silently omit one that has moved into the copied part.
A listed file is still read after its rename.

**Test.** `test_get_does_not_enter_a_directory_that_was_moved_out_of_the_tree`. **Cost.** One more read of each directory's inode, which is leased.

**Second fix.** The command still finished a directory that it had already entered, with its whole tree. It now checks the parents of all directories below its argument after each page of a listing,
and whenever a listed name leads to another file. `test_get_stops_inside_a_directory_that_was_moved_out_of_the_tree` fails with 4cee4ac. It costs one leased read for each page and level.
