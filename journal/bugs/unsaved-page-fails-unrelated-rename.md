# An unsaved page of a new file failed the rename of every directory

Found by an independent model-run test of the clients.

**Symptom.** On a full set, `mv` of an unrelated directory gave ENOSPC.

**Cause.** CREATE recorded no location, so the file counted as below every directory.

**Fix.** The node remembers the directory of its creation.

**Test.** `test_unsaved_page_of_a_created_file_fails_only_the_rename_of_its_directory`.

**Cost.** None known.
