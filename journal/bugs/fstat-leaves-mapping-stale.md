# `fstat` did not make a mapping current

Found by an independent model-run test of the mount, and by one with real programs.

**Symptom.** After a foreign overwrite that kept the modification time, or after an own `fchmod`, a mapping showed old bytes after any number of `fstat` calls. A growing file gave SIGBUS.

**Cause.** The promise rested on the kernel's comparison of size and modification time.

**Fix.** See [the update before each reply](growing-file-shows-zeros.md).

**Test.** `test_mapping_is_current_after_fstat`.

**Cost.** None beyond that of the update.
