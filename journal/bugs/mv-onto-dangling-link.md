# `mv` and `put` could not replace a link that leads nowhere

- **Found by:** an independent model-run test of the clients.
- **Symptom:** ENOENT, although both names existed.
- **Cause:** The error of following the destination, to see whether it is a directory, was returned.
- **Fix:** ENOENT, ENOTDIR and ELOOP there mean that it is no directory.
- **Test:** `test_mv_replaces_a_link_that_leads_nowhere`. It fails with 8e6d415.
- **Cost:** None.
