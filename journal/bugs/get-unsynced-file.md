# `get` did not sync a new file

- **Found by:** the project's own review.
- **Symptom:** After a power cut, a new local name could have an incomplete file. This was read from the source; no power cut was run.
- **Cause:** Only a file that replaced another was synced.
- **Fix:** Every file is synced before it has its name.
- **Test:** `test_get_syncs_a_new_file_before_it_has_a_name` checks the order of the system calls. It fails with 8e6d415.
- **Cost:** One `fdatasync` for each new file. Not timed.
