# open(O_CREAT) gave ENOENT after a pause

- **Found by** an independent model-run test of open leads.
- **Symptom.** After a mount was paused for 20 s, `open(O_CREAT)` in an existing directory gave `ENOENT`.
- **Cause.** The create had found another mount's new file, which was deleted during the pause. Its `ESTALE` was taken for that of the parent.
- **Fix.** The mount creates the name again after that `ESTALE`.
- **Test.** `test_open_creates_a_file_again_that_was_deleted_during_a_pause`, a race.
- **Cost.** None.
