# `put -r` and `get -r` made read-only directories writable

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** The mode 0555 became 0755.
- **Cause:** Both added the owner's bits in order to fill the directory, and never removed them.
- **Fix:** They remove them from a directory that they created, once its files are complete.
- **Test:** `test_copies_keep_the_mode_of_a_read_only_directory`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** The copy waits for its files in flight at the end of each such directory.
