# A failed mount blocked the corrected command

Found by an independent model-run test of the fixes to the clients.

| symptom | cause | fix |
|---|---|---|
| After a failed `mount -f .`, the next gave ENOTCONN. | `.` is the directory below the failed mount. | The mount point is made absolute, as it was without `-f`. |
| Root needed `fusermount3` in `PATH`. | It was the only way to unmount. | `umount2` comes first. |
| `--config /mnt/frames /etc/mendfs` covered `/etc/mendfs`. | Every directory was covered. | One with a `cluster.toml` is not, if `--config` names a directory. |

- **Tests:** `test_corrected_command_replaces_a_failed_mount` and `test_failed_mount_with_swapped_paths_leaves_the_configuration_readable`.
- **Kept:** A failed mount covers a tmpfs or a directory with files, as a successful one does. Jobs could otherwise write there: `test_file_system_below_a_failed_mount_keeps_its_files`.
- **Undone:** A failed mount also hides a `cluster.toml` below the mount point. A fix removed it before reading that file, if that gave ENOTCONN. An independent model-run test showed that jobs then wrote
  over 400 files to the local directory while the next attempt waited for the servers: `test_repeated_failure_never_uncovers_the_local_directory`. Covering it again at once would still leave a gap in each attempt,
  so the error stays as a known issue.
- **Cost:** None known.
