# `get` opened a replaced file with an ACL to its group

- **Found by:** an independent model-run test of the clients.
- **Symptom:** The file lost its ACL, and the owning group got the ACL's mask.
- **Cause:** Only `st_mode` was copied.
- **Fix:** The access ACL is copied too, or an inherited one removed.
- **Test:** `test_get_keeps_the_acl_of_a_replaced_file`. It fails with 8e6d415.
- **Cost:** Two system calls for each replaced file.
