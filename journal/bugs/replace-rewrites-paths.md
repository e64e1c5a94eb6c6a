# `server replace --address` changed the paths in the configuration

**Found by** two independent model-run tests of the operator's tools.

**Symptom.** An absolute path below the file's directory became relative, so after the file's distribution a server started on an empty directory. A symbolic link to the file was replaced.

**Cause.** The loader made every path absolute, and the writer guessed the form.

**Fix.** `Config` remembers which paths were absolute, and `SaveConfig` writes through a symbolic link.

**Test.** `test_move_keeps_absolute_paths_and_a_symbolic_link`. **Cost.** None.
