# After another mount's `chown`, the new owner got EPERM

- **Found by:** an independent model-run test.
- **Cause:** `setattr_prepare` uses the cached owner, and a denial sends no request.
- **Fixed for `fchown` of a file.** It first asks for `security.capability`. For an open file, the mount then reads the inode, and reloads a changed owner.
  Test: `test_new_owner_can_change_the_group_through_an_idle_descriptor`. Cost: one read for each `chown` or `truncate` of a file that is open only for reading.
- **Open for `fchmod` and `futimens`,** which send nothing before the check. Only two things can change its result:
  - A mount without `default_permissions`. That was built, and `test_new_owner_can_change_the_mode_through_an_idle_descriptor` passed. But any user could then open root's FIFO of mode 600,
    which sends no request either, and search a directory of mode 700 through a cached name. It was dropped.
  - A reload before the `chown` returns. The cached owner has no expiry, so a mount that is frozen or cut off keeps it, unless the `chown` waits for every such mount without a limit.
