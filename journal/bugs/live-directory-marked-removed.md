# A live directory listed as empty after a rename race

- **Found by** two independent model-run tests, of the client's protocol and of recorded histories.
- **Symptom.** One mount ran `rename(staging, current)` while another ran `rename(current, previous)`. On the first, `previous` then listed as
  empty without an error, for as long as anything held its inode (12 to 28% of the rounds of one script). `rmdir` did the same.
- **Cause.** The kernel looks the target up, sends only names, and after a success sets `S_DEAD` on the inode that it had found. The mount
  committed against whatever the entry held by then.
- **Fix** (`fuse/name_races`). The commit is conditional on the directory that the kernel may hold: the result of the thread's own lookup, or,
  without a thread id or for a cached name, every directory that a lookup has returned there. A directory that has been removed meanwhile does not count.
  On a mismatch nothing is applied, and `ESTALE` makes the kernel repeat the call. It does that only once, so the repetition's target gets a private
  alias, which may be marked. A mount that cannot identify the caller gives one to every lookup of that name for the next second.
- **Regression.** The first version gave no private alias without `/proc/TID/syscall`, and kept one pending retry for all unknown threads. An independent
  model-run test then saw 48 `EBUSY` and 20 `ESTALE` in 321 contended renames on a mount in a container. Retries are now kept by name, with a deadline.
  A name that the kernel caches [still gave `EBUSY`](rename-onto-a-cached-name-is-busy.md).
- **Rejected.** The table's latest node at the name: another thread's revalidation takes no lock, and can replace it before the request arrives.
  Committing and giving later lookups an alias: working directories and descriptors would stay dead.
- **Tests.** `test_directory_that_moves_away_from_the_target_stays_usable`. Its `rename` cases fail on the previous release; its `rmdir` cases
  did not meet the race there in one run. `test_rename_onto_a_directory_that_keeps_moving_away_gives_no_transient_error` guards the retry.
- **Cost.** A lost race repeats the call. Two set entries for each directory that the kernel caches.
