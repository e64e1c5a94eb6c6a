# A mount without root could not reload a node without a descriptor

Found by an independent model-run test of the clients. The size was a known issue.

**Symptom.** After another mount's change of a growing open file, `stat` gave ESTALE and `link` gave ENOENT. A lock did not lower the cached size.

**Cause.** The notifier reached a node only by a file handle, or by a descriptor of the caller or the latest opener.

**Fix.** It also looks up a name in the root that exists only for it. That needs the root's lock, whose holder may wait for the update, so the mount waits at most 1 s. A moved mount cannot use it.

**Test.** `tests/cluster/test_kernel_reloads.py` and `test_lock_lowers_the_size_on_a_mount_that_cannot_inspect_its_caller`.

**Cost.** Such a call can take 1 s longer in the root directory.
