# A mount that booted before the servers failed

- **Found by:** the project's own review.
- **Symptom:** Without `allow_unavailable` in fstab, frames then went to the local directory. `strictatime` and `nosymfollow` failed the mount too.
- **Cause:** The safe behaviour was an option, and libfuse rejects those two words.
- **Fix:** The helper always passes `allow_unavailable`, drops the remaining access time options, and applies `nosymfollow` by a remount. A mount that
  fails for another cause, such as a wrong key, still leaves the local directory; that is a known issue. An immutable flag would outlast the failure,
  and a placeholder mount would make systemd start the jobs.
- **Test:** `test_fstab_mount_outlasts_a_boot_before_the_servers`. It fails with 8e6d415.
- **Cost:** `mount -t mendfs` with a wrong address warns, and no longer fails.
- **Second attempt:** An independent model-run test of the fix found that the remount for `nosymfollow` waited for the outage with `outage_timeout`.
  It no longer touches the mount point.
