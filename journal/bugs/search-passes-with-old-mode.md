# A search passed with a directory's old mode

**Found by** an independent model-run test for a mount without root. For root, `test_search_beside_stat_calls_is_checked_against_the_latest_mode` failed in 1 of 16 runs of d216006 on a loaded machine.

**Symptom.** Beside `stat` loops, a user opened a file below a directory after another mount's `chmod 700` of it had returned.

| cause | fix |
|---|---|
| Without a file handle, the notifier could not reload the directory. | It uses the directory's path. That can fail, so the replies also wait until the kernel has no cached name in the directory; the mount checks each lookup itself. |
| An invalidation keeps the old timeout, and `fuse_change_attributes_common` clears the invalid mark, then stores the timeout, and then the mode. `fuse_permission` reads them without a lock. | New permissions get no timeout until their reload has ended. The recall of a directory with cached names waits until the kernel has applied a reply without a timeout. |

**Wrong guess.** I first blamed a recall that discards the reload's replies. The notifier now repeats those until the kernel shows them, but 2 of 44 runs still failed.
Three traces then showed that the caller had sent no `GETATTR`, each time just after another thread's reply.

**Tests.** That one, `test_search_is_checked_against_the_latest_mode_on_an_unprivileged_mount` and `test_search_is_denied_by_the_latest_mode_on_a_covered_mount`. The last two failed 8 of 8 runs of d216006.
A 20 s version of the first failed 3 of 18 runs before the second fix, and 0 of 66 after.

**Cost.** `utimes` of a directory with a busy subdirectory took 13 and 15 ms instead of 6 (medians of two alternating runs). By the timeouts, that is 0.3 s beside a covered mount,
and without root its searches wait up to 0.3 s after a foreign `chmod`. An `rsync` of a tree took 8.6 and 14.0 s instead of 8.5 and 9.0, on a loaded machine.

**Left.** The notifier finds a moved mount in the mount table: `test_search_is_checked_against_the_latest_mode_on_a_moved_mount`. That also serves the reloads of sizes.
No path reaches a covered or detached one, and a kept descriptor would make `umount` fail, so the kernel can still deny by the old mode, which sends no request: `test_search_is_allowed_by_the_latest_mode_on_a_covered_mount`.
