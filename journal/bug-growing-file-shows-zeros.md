# A copy of a growing file had zeros that nobody wrote

Found by an independent model-run test with real programs.

**Symptom.** `shutil.copyfile` of a log that another mount appended to stored zeros, if a second process called `stat` on it.

**Cause.** The kernel raised `i_size` for the reply to `stat`, and dropped the pages only afterwards. In between, `sendfile` read the zeros at the end of the last page.

**Fix.** The mount negotiates `FUSE_EXPLICIT_INVAL_DATA`. GETATTR, LOOKUP and SETATTR of an open file go through `UpdateNode`, which drops outdated pages before it raises the size.
The pages' version follows the mount's own edits and merges. Two traps from the prototype: a notification makes the kernel discard the reply's mode, so a changed mode is reloaded;
and the size must not rise before an own append's page has been dropped.

**Test.** `test_growing_file_shows_no_zeros_beside_stat`, and for the first trap `test_access_to_a_growing_open_file_follows_a_foreign_chmod`.

**Cost.** The `stat` calls on one open file take turns unless it has a lease.
