# A rename onto the same name made a live directory list as empty

- **Found by** an independent model-run test of the core.
- **Symptom.** Beside another mount's rename over it, or after a move of its parent, `rename(path, path)` left the directory empty on that mount.
- **Cause.** The kernel's two lookups gave different nodes, so it sent the rename, and marked its target as removed after the success. That success skipped [the check of the kernel's target](live-directory-marked-removed.md).
- **Fix.** It makes that check, as a rename that displaces nothing.
- **Test.** `test_rename_onto_the_same_name_keeps_a_directory_usable`.
- **Cost.** The kernel repeats such a call.
