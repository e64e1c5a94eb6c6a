# `link` of an open, growing file gave ENOENT

Found by an independent model-run test of [the update before each reply](growing-file-shows-zeros.md), which had introduced it.

**Symptom.** Another mount appended to a file and linked it. After an unlink of that name, 186 of 516 links of the file failed with ENOENT.

**Cause.** The notification before the reply to LOOKUP made the kernel discard the new link count. Its unlink then lowered its copy to 0, and `vfs_link` refuses such an inode.

**Fix.** The mount reloads the attributes of an open file that has or has had several links. Reloading only after a notification, and only above one link, was not enough:
a reply that overtakes an own unlink also leaves the count at 0. A mount that cannot reload keeps the fault.

**Test.** `test_link_of_a_growing_open_file_follows_a_foreign_link`. It costs one reload for each `stat` of such a file that reaches the mount.
