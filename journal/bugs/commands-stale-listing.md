# `ls -l` omitted replaced frames, and `get -r` failed with ESTALE

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** Frames that were published again more than 10 s before the command reached them were missing from `ls -l`, with exit status 0.
- **Cause:** Both used the file id of a listing, whose inode servers delete 10 s after its replacement.
- **Fix:** `ApplyToListedName` looks each name up, repeats on ESTALE, and skips only a name that is absent. The library's `RetryWhileStale` moved to
  `client/stale_names.h` for this.
- **Test:** `test_get_and_ls_find_frames_that_were_replaced_after_the_listing`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** One more lookup for each listed name. Not timed.
- **Second attempt:** An independent model-run test of the fix found that skipping an absent name made `get -r` omit a renamed shot, with exit status
  0. The listed file is now used if the name is gone, and skipped only if it has been deleted
  (`test_get_copies_a_directory_that_was_renamed_after_the_listing`). So `get -r` still copies a directory that has left the tree, as it was listed.
