# A failed `mount` left a writable local directory

- **Found by:** the project's own review.
- **Symptom:** After `mount -t mendfs` or an fstab line had failed, for example on a wrong key, jobs wrote their frames to the local disk.
- **Cause:** The helper left the mount point as it was.
- **Fix:** It leaves a FUSE mount whose device is closed, so calls fail with ENOTCONN as after a crash. The next `mount` replaces that, and it never covers
  another mendfs mount or an automount. A read-only tmpfs would show an empty tree to a backup, and an immutable flag would not cover subdirectories.
- **Tests:** `test_failed_mount_leaves_no_writable_directory`, an expected failure until now, and `test_mount_replaces_a_failed_one_and_a_failed_one_hides_no_mount`.
- **Cost:** The mount table shows a mount, so by reasoning systemd starts the services that require it, and they get errors. That was not run under systemd.
- **Continued** in `failed-mount-command.md`.
