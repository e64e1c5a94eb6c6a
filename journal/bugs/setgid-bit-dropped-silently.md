# `chmod` from another PID namespace silently dropped the set-gid bit

- **Found by:** an independent model-run test for `fchmod`, and the project's own test of that fix for `chmod`.
- **Causes:** After another mount's `chgrp`, the kernel removed the bit by its old group. For 0.25 s after the kernel had learned the new one, the mount removed it, because it knew neither the caller's groups nor which group the kernel had used.
- **Fix:** In both cases the mount reloads the group, waits 0.25 s and replies with ESTALE. The kernel repeats a call by path.
- **Tests:** `test_setgid_bit_is_not_dropped_silently_without_thread_ids` and `test_chmod_right_after_a_foreign_chgrp_sets_the_setgid_bit_without_thread_ids`.
- **Second attempt:** An independent model-run test raced one `chgrp` with a `chmod` by path: 8 of 60 gave ESTALE, and 14 dropped the bit. The first version reloaded only open files, and compared the group
  before the update. It now reloads every file, and the update itself refuses the bit: `test_chmod_beside_a_foreign_chgrp_sets_the_setgid_bit_without_thread_ids`.
- **Cost:** One read for each such caller's `chmod` of a file outside its primary group. Its first `fchmod` after a foreign `chgrp` fails, with any mode.
- **Left:** A `stat` between the kernel's decision and the request hides the change.
