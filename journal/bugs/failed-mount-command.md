# A failed `mendfs mount` left a writable local directory

- **Found by:** the project's own review.
- **Symptom:** After `mendfs mount`, or `mount` by a user other than root, had failed, jobs wrote their frames to the local disk.
- **Cause:** Only the helper of mount(8) covered the directory, and only for root. It also uncovered it for the whole of the next attempt, which takes 7 s in an outage.
- **Fix:** `cli/failed_mount`. The command leaves a disconnected FUSE mount through libfuse, which works for every user, and removes it immediately before it attaches the next mount.
  The helper still covers the directory if the command is killed or cannot start. Covering it from the start of the command was rejected: a script that polls the mount table would take that for success.
- **Tests:** `test_failed_mount_command_leaves_no_writable_directory`, an expected failure until now, `test_failed_mount_of_a_user_leaves_no_writable_directory` and `test_failed_mount_refuses_calls_until_the_next_mount`.
- **Cost:** The directory of a failed mount must be unmounted before it can be removed.
- **Left:** The directory is uncovered between that unmount and the mount, as it is before the first one. libfuse and `fusermount3` cannot mount on top of a disconnected mount, because they `stat` it.
