# `Open(O_CREAT)` through a dangling link gave EAGAIN

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** A link into an absent directory gave EAGAIN in place of ENOENT. A slash after a link's target, or after a path of `mv`, `get` and `ls`,
  was ignored.
- **Cause:** The ENOENT of an intermediate component passed for an absent last one, and `ResolvePath` dropped slashes.
- **Fix:** `LookUpTarget` tells the two apart, and `ResolvePath` requires a directory after such a slash.
- **Test:** `LibrarySymlinkTest`, and `test_commands_honor_a_trailing_slash`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** None.
