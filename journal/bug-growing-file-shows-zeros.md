# A copy of a growing file had zeros that nobody wrote

Found by an independent model-run test with real programs.

**Symptom.** `shutil.copyfile` of a log that another mount appended to stored zeros, if a second process called `stat` on it.

**Cause.** The kernel raised `i_size` for the reply to `stat`, and dropped the pages only afterwards. In between, `sendfile` read the zeros at the end of the last page.

**Fix.** The mount negotiates `FUSE_EXPLICIT_INVAL_DATA`. GETATTR, LOOKUP and SETATTR of an open file go through `UpdateNode`, which drops outdated pages before it raises the size.
The pages' version follows the mount's own edits and merges. Two traps from the prototype: a notification makes the kernel discard the reply's mode, so a changed mode is reloaded;
and the size must not rise before an own append's page has been dropped.

**Test.** `test_growing_file_shows_no_zeros_beside_stat`, and for the first trap `test_access_to_a_growing_open_file_follows_a_foreign_chmod`.

**Cost.** The `stat` calls on one open file take turns unless it has a lease.

An independent model-run test of that fix still saw zeros, or SIGBUS, beside `fallocate`, `link` and `chmod`. The `stat` during a resize, the reply to LINK and the reload each gave the kernel a
newer size without an update. The first two now update the node, and the reload reports no more than the updated size. The kernel applies the replies to SETATTR and LINK even if they are old,
so an update that finds a larger size waits for them, until the thread's next request or for 0.25 s. Raising the size again afterwards still gave zeros once in 1,412 checks. Test: `test_growing_file_shows_no_zeros_beside_another_reply_with_a_size`.

Still open: beside `link`, one of two later runs of that script saw zeros in 4 of 1,414 checks, on an overloaded machine. The likely cause is a reply that the kernel applied after those 0.25 s;
that was not confirmed. The same can happen after `chmod`, which passed both runs. These two cases of the test are marked as known issues.

The plain case also showed 30 zeros once, under AddressSanitizer at a load average of 65 on 32 cores; the next run passed. Its cause was not traced, and it is marked as a known issue too.

The kernel's source has a race that fits, and that no mount can close. `filemap_splice_read` takes its references to the pages, and only then reads `i_size`, with no page lock. A thread that is preempted in between
splices the zeros of a page that has since been dropped, up to the raised size. The mount cannot see such a thread. That this caused the observed cases is not confirmed.
