# An evicted holder in another PID namespace changed its successor's files

- **Found by:** an independent model-run test of the clients.
- **Symptom:** On a mount in its own PID namespace, `unlink`, `rename` and `open(O_TRUNC)` succeeded after the caller's exclusive lock had been evicted.
- **Cause:** These requests name no lock owner, and thread id 0 matched no process. Only the fence of the locked file itself had a rule for that.
- **Fix:** The owner filter has that rule: an unknown caller may be any unknown holder.
- **Test:** `test_evicted_holder_in_another_pid_namespace_changes_no_file`. The tester's script passes.
- **Cost:** While any such caller has an exclusive POSIX lock, those changes of all of them take turns, and two more rounds to disk. Not timed.
- **Left:** They all get EIO until the evicted one closes its file, because their requests can be equal to its own: `test_lost_lock_in_another_pid_namespace_fails_no_other_process`.
- **Why the turns stay:** An independent model-run test measured 129 renames a second instead of 2,360 beside one held lock. A request of the holder and one of another process with the same ids are equal, byte for byte,
  so whatever exempts one exempts the other. Three options were rejected by reasoning. A check of the lock without an intent lets a paused mount rename after its eviction. A filter by user id misses a holder that changes its id.
  An intent that names several keys would let the changes overlap, but changes the stored format. The first was later built, and lost files: see `open-bugs-of-the-mount.md`.
