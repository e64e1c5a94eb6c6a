# `rm '[shots]'` removed `shots`

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** An argument in brackets was taken for a comma-separated list of paths.
- **Cause:** CLI11 splits such a word for every option with `allow_extra_args`, which a vector has by default.
- **Fix:** `AddListArgument` turns that off, and takes all words through an unlimited minimum count. `rm a -- -b` now works too. The other list
  arguments hold addresses, which end with a port or a failure domain.
- **Test:** `test_rm_takes_each_argument_as_one_path`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** None.
