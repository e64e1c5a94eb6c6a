# A failed mount blocked the corrected command

Found by an independent model-run test of the fixes to the clients.

| symptom | cause | fix |
|---|---|---|
| After a failed `mount -f .`, the next gave ENOTCONN. | `.` is the directory below the failed mount. | The mount point is made absolute, as it was without `-f`. |
| The same with `cluster.toml` below the mount point. | The failed mount was removed only after the configuration had been read. | It is removed first if it hides that file. |
| Root needed `fusermount3` in `PATH`. | It was the only way to unmount. | `umount2` comes first. |
| `--config /mnt/frames /etc/mendfs` covered `/etc/mendfs`. | Every directory was covered. | One with a `cluster.toml` is not, if `--config` names a directory. |

- **Tests:** `test_corrected_command_replaces_a_failed_mount` and `test_failed_mount_with_swapped_paths_leaves_the_configuration_readable`.
- **Kept:** A failed mount covers a tmpfs or a directory with files, as a successful one does. Jobs could otherwise write there: `test_file_system_below_a_failed_mount_keeps_its_files`.
- **Cost:** A mount point that holds its own configuration is uncovered for the whole of the next attempt.
