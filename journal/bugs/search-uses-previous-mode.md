# A path was checked against a directory's previous mode

- **Found by:** an independent model-run test.
- **Symptom:** Beside `stat` loops, a user opened a file below a directory after another mount's `chmod 700` of it had returned.
- **Cause:** The kernel discards the reply with the new mode if it has applied an older reply meanwhile. With a cached name below the directory, no request follows that the mount could check.
- **Fix:** `fuse/permission_reloads`. Once a directory's permissions have changed, its `getattr` requests wait until the notifier has reloaded the attributes.
  The root's handle had a wrong generation, which is corrected too.
- **Test:** `test_search_beside_stat_calls_is_checked_against_the_latest_mode`. Without the fix it failed within 2 s.
- **Cost:** One reload, and one more read of the inode for each waiting request, after each foreign change of a directory's permissions.
- **Continued** in `search-passes-with-old-mode.md`.
