# Processes on different mounts waited for each other's locks for ever

- **Found by:** the project's own review.
- **Symptom:** Two processes each held one byte and called `F_SETLKW` for the other's. On one mount one got `EDEADLK`; on two, neither returned.
- **Cause:** A mount knew only its own waiters.
- **Fix:** A holder's renewal stores its process's waits in the inode. A waiter that holds a lock follows them from inode to inode, and the wait with the highest id in a cycle fails.
  The inodes are no snapshot, and a listed wait may have ended. So each holder of the cycle must list its wait again two renewals after the first search, which shows that all existed at one time.
  A joined holder lists nothing, so a waiter whose search reaches one leaves the holders that it has joined.
- **Tests:** `test_a_cycle_across_mounts_gets_edeadlk`, an expected failure until now, and `DeadlockTest`.
- **Cost:** No further write. A waiter that holds a lock reads each inode of its search once a second, and less often after 10 s. Lock holders have a new optional field.
