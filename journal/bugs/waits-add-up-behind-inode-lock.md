# Waits added up behind an inode's lock in the kernel

- **Found by:** an independent model-run test.
- **Symptoms:** With `outage_timeout=8`, three `mkdir` calls in one directory failed after 8, 16 and 24 s. Six refused truncates of a binary that ran on another mount took 2 s each,
  and a move of it, which waited for them under the kernel's rename lock, delayed all renames between directories.
- **Cause:** The kernel sends a call's request only once it has the lock, and the wait started with the request.
- **Fix:** `fuse/call_age`. The permission check precedes the lock, so the call began before the thread's latest `GETATTR`, or before the kernel's cached attributes expired. That age counts towards
  both waits. While calls may be queueing, the mount lets the kernel cache no attributes, so that a `stat` loop does not hide the age. Sharing one refusal among the queue would have cut short a call that had just begun.
- **Tests:** `test_outage_timeouts_in_one_directory_do_not_add_up` and `test_refused_truncates_of_a_running_executable_delay_no_other_rename`, both expected failures until now.
- **Cost:** More `GETATTR` requests for directories during an outage. A move of a binary beside a refused truncate still delays other renames once, by about 2 s.
- **Continued** in `creating-opens-add-up.md`.
