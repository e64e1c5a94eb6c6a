# `mount -t mendfs` ignored options, and looked for the key in another directory

- **Found by:** an independent model-run test.
- **Symptoms:** `suid` and `dev` had no effect. A remount with `outage_timeout` exited with 0 and changed nothing. With a linked `cluster.toml`, the commands
  found the key and the mount did not.
- **Causes:** mount(8) omits `suid` and `dev` from a helper's arguments, and resolves the links of the source. The kernel passes no option of a remount to a FUSE process.
- **Fix:** The helper reads the command line of mount(8) and its fstab line. Before a remount it compares the options with the attribute `system.mendfs.options`,
  and refuses a change. A running mount of an earlier release counts as having the defaults.
- **Tests:** `test_mount_helper_applies_suid_and_dev`, `test_remount_refuses_an_option_that_it_cannot_apply` and
  `test_mount_helper_finds_the_key_beside_a_linked_configuration`, all expected failures until now.
- **Cost:** An fstab line with `suid` or `dev` now has that effect. A key that exists only beside the target of a link is no longer found.
  A program that calls libmount itself still cannot pass `suid` or `dev`.
