# A mount without root, or one that had been moved, could not lower the cached size

Found by an earlier model-run review, and shown on real processes by an independent test.

**Symptom.** After another mount's truncation, `SEEK_END` returned the old size, and an append under a lock left 9,900 zeros.

**Cause.** The reload needed `open_by_handle_at` and the original mount point, and its failure counted as success.

**Fix.** The notifier falls back to a descriptor of the caller, or of the file's latest opener, in `/proc/TID/fd`. If that fails too, the size stays marked as possibly too large,
and a `SEEK_END` whose reply the kernel may discard fails with EIO. A lock then still leaves the old size. A private name for the node in the root directory would need no descriptor,
but its lookup waits for the lock of that directory, which a lookup that waits for the update can hold. That was rejected by reasoning.

**Test.** `test_seek_end_is_current_on_a_mount_that_cannot_open_file_handles`, `test_seek_end_is_current_after_a_lazy_unmount`.

**Cost.** One `statx` for each descriptor of the caller, for each reload.

If a changed mode cannot be reloaded either, ESTALE makes the kernel repeat the call. The first version let LOOKUP turn that into ENOENT, which a review of the code found.
It has no test: the kernel repeats a failed lookup of a cached name anyway, so a single change did not show it.

**Later.** A lock that cannot lower the size now fails with EIO and is reverted. The refusal waits until older replies have been applied, up to 0.25 s; without that wait, the `fstat` that the log advises did not count.
A descriptor of the mount's root in the notifier would reach a covered mount, but it would make `umount` fail with EBUSY.
