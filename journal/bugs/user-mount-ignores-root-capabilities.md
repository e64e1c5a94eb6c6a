# On a user's mount, root lacked `CAP_SYS_ADMIN` and `CAP_FSETID`

Found by an independent model-run test of the clients.

**Symptom.** With `allow_other`, root's `listxattr` omitted `trusted.` names, and root's `truncate` cleared set-id bits.

**Cause.** The mount may not read `/proc/PID/ns/user` of root's threads, and took that for another user namespace.

**Fix.** It then reads `uid_map` and `gid_map`, which every user may. Only root can give another namespace the complete identity map.

**Test.** `test_root_keeps_its_capabilities_on_a_mount_that_cannot_inspect_it`. It costs two reads of `/proc` on such a mount.
