# `SEEK_END` on a healthy set depended on the root's set

Found by an independent model-run test of the mount, and by one of recorded histories.

**Symptom.** While the root's set had no quorum, `SEEK_END` returned an old size, or waited unkillably.

**Cause.** The reload that lowers `i_size` opens the mount point, which needed the root inode. Its errors were ignored.

**Fix.** The notifier's requests for the root are answered from memory, and it reports a failed reload.

**Test.** `test_seek_end_does_not_need_the_set_of_the_root`.

**Cost.** None.
