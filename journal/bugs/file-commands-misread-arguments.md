# Four faults of the file commands

**Found by** an independent model-run test of the clients, as leads. Each test below uses a real cluster, and fails with 4cee4ac. No fix has a cost in speed.

| symptom | cause | fix | test |
|---|---|---|---|
| `get` appended to a file whose symbolic link led through `/proc/PID/root`. | Any link of `/proc` on the way counted as a descriptor, like `/dev/stdout`. | Only the last link counts. The other case is an error, because the kernel reports the target's path in that process's mount namespace. The target's own path works. | `test_get_does_not_append_to_a_file_behind_a_directory_link_in_proc` |
| `get` turned the mode 0664 into 0604 if it could not keep the group, which locked the caller's group out. | It cleared all group bits. | The new group keeps the bits that others had too. The old group's further bits cannot be kept without giving them to the new one. | `test_get_keeps_the_permissions_of_a_new_group` |
| `mv DIR NEW/` and `put -r DIR NEW/` gave `ENOENT`. | A trailing slash required an existing directory. | It also allows a new name for a directory. | `test_new_directory_name_may_end_with_a_slash` |
| `ls ++` listed the root. | CLI11 discards `++` as the end of a subcommand, and has no switch for that. | It is a usage error that names the two spellings that work. | `test_two_plus_signs_are_not_discarded` |

A fifth lead is no bug: `put -r` drops a directory's set-gid bit, and so does `cp -r`. The copy does not keep the group that the bit passes on.
