# `RWF_APPEND` overwrote another mount's append

Found by an earlier model-run review, and shown on real processes by an independent test.

**Symptom.** `pwritev2` with `RWF_APPEND` wrote at the cached size, and `RWF_NOAPPEND` appended.

**Cause.** The request omits both flags.

**Fix.** A write at the cached size, or with `O_APPEND`, is conditional on the file ending at its offset. If it does not, a pooled thread reads the flags from `/proc/TID/syscall`.
For `io_submit`, it reads the control blocks too. A buffered write at the cached size is always inspected.
That does not work for io_uring, or for callers that the mount cannot inspect.

**Test.** `test_append_flag_writes_after_a_foreign_append`, `test_no_append_flag_writes_at_its_offset`.

**Cost.** The first append after another mount's takes two attempts, and the following ones a read of `/proc`.
A buffered write of 100 bytes at the end of a file took 64, 346 and 51 µs instead of 16, 12 and 12 (medians of alternating runs, on an overloaded machine).
