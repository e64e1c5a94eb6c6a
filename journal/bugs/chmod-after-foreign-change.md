# `fchmod` went wrong after another mount's change

Found by an independent model-run test.

| symptom | cause | fix | test |
|---|---|---|---|
| After a `chgrp`, a member of the new group lost the set-gid bit. | The kernel removes it by its cached group, before the request. | The mount reads the requested mode from `/proc/PID/syscall`, and decides by the current group. | `test_member_of_the_new_group_can_set_the_setgid_bit_through_an_idle_descriptor` |
| After a `chmod`, a caller with `CAP_FOWNER` in another PID namespace got `EPERM` or `ESTALE`. | Any change of the permissions voided the kernel's check. | That check uses only the owner and the group, so it stands unless they have changed. | `test_fchmod_after_a_chmod_works_for_a_caller_in_another_pid_namespace` |
| After its own write had cleared a set-id bit, such a caller's `fchown` gave `ESTALE`. | The same. | The same. | `test_fchown_after_a_write_has_cleared_a_setid_bit_works_in_another_pid_namespace` |

The first two tests were expected failures until now.

**Cost.** A `chmod` of a file outside the caller's primary group reads `/proc` once.

**Left.** For a caller that the mount cannot inspect, the request lacks the bit, and after a `chown` nothing tells whether its capability covers the new owner. The kernel repeats no call by descriptor.
