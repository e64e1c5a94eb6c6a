# A frozen mount removed or replaced the files of its lock's next holder

- **Found by:** reading the fix in sqlite-wal-loses-commit-after-eviction.md.
- **Symptom:** A process with an exclusive POSIX lock changed other files in 64 threads, and its mount was stopped until another had taken the lock and written those files.
  When it resumed, three renames replaced them.
- **Cause:** The check of the lock and the change were separate rounds, and nothing ordered the second before the eviction.
- **Fix:** `client/guarded_change`. The round that checks a lock also puts an intent on its inode, which names the key of the change and never commits. An eviction first
  resolves the holder's intent, which raises that key's fence. The change refuses such a fence and starts again, and then finds its lock lost. This covers
  `unlink`, `rmdir`, `rename`, truncations and `fallocate`. A condition on the link would not do: the successor may use the same file.
- **Test:** `test_change_in_progress_is_not_applied_after_the_eviction_of_its_lock`, on real mounts. It fails with e60d783.
- **Cost:** Such a call takes two more rounds to disk on each other file on which its process has an exclusive POSIX lock, and the calls under one file's locks take turns.
  A holder that dies during one is not evicted until the changed key's set has a quorum. An intent on an inode may now name another inode.
