# Four gaps of the mount helper

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `remount,exec` and a remount with a misspelled option succeeded without an effect. `mount CONFIG target/` did not replace a failed mount. A failed mount on a bind mount left it writable.
- **Cause:** mount(8) drops `exec`, and cannot resolve a path to a failed mount. The kernel ignores unknown options of a FUSE remount. The helper covered no mount of any type.
- **Fix:** The helper restores `exec`, resolves the path itself, lets libfuse check a remount's options, and covers all but mendfs mounts and automounts.
- **Test:** `test_remount_applies_exec_and_refuses_an_unknown_option`, `test_failed_mount_covers_a_bind_mount_and_is_replaced_by_a_relative_path`. The tester's script passes.
- **Cost:** A failed mount hides another file system at its mount point, as a successful one does.
