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

Beside `link`, 4 of 1,414 checks still saw zeros on an overloaded machine, and the plain case did once. The guess was a reply that the kernel applied after those 0.25 s.
`test_growing_file_shows_no_zeros_beside_a_link_whose_thread_does_not_run` confirmed it: with the linking thread starved by a real-time one, release 0.2.2 showed zeros within 3 s.

| option | result |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` with the file as the parent, as a barrier on the inode's lock | Not built. The next holder of that lock can be the thread whose GETATTR waits for the barrier. |
| Hold the page lease until the reply is applied | Not built. It ends after 1 s, and the thread may not have run by then. |
| Wait until the thread sleeps again, or has run for 1 ms, by `/proc` (`fuse/caller/thread_progress`) | Built. It has no timeout, and ends sooner than 0.25 s if the thread is idle. A caller in another PID namespace still gets the 0.25 s. |

With [page leases](../page-leases.md) the last page is also dropped before another mount's append commits, and a page read raises no size beside such a reply.

The kernel has a further race, which no mount can close: see [padded-pages.md](../padded-pages.md).
