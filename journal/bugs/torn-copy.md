# `get` and `put` exited with 0 after a torn copy

- **Found by:** the project's own review; an independent model-run test reproduced it.
- **Symptom:** A source that was overwritten and kept its size and modification time gave a mix of both versions.
- **Cause:** Only the size and the modification time were compared.
- **Fix:** `get` also compares the content version and the change time; a write changes both. It copies a file again, and fails for a stream. `put`
  reads a regular file a second time and compares checksums, because a store into a mapping need not set any time, and a change time also moves when
  the source is merely renamed.
- **Test:** `test_get_reports_an_overwrite_that_keeps_the_times` and `test_put_publishes_no_torn_copy`. It fails with 8e6d415, and the finder's script
  now passes.
- **Cost:** `put` reads its source twice. Not timed.
- **Second attempt:** An independent model-run test of the fix found that the second pass refused a counter of `/sys`. It is skipped for a file
  without blocks whose size is not its length.
