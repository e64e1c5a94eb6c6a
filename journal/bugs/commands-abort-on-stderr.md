# Commands aborted if their standard error was full or closed

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** `put` died at its first progress line. `put - /f <&-` hung, and `locate >/dev/full` exited with 0.
- **Cause:** `fmt::print` throws on a failed write, the event loop took the numbers of closed streams, and nobody checked the last flush.
- **Fix:** Diagnostics use `fputs`. Closed streams are opened on `/dev/null` in the opposite direction: with a readable one, `put -` would replace a
  frame by an empty file. A failed flush gives exit status 1.
- **Test:** `test_commands_outlast_unusable_standard_streams`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** None.
