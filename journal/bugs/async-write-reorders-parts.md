# An asynchronous write above 1 MiB was stored out of order

Found by an independent model-run test of the mount.

**Symptom.** One AIO or io_uring append of 20 MiB + 100 bytes returned its full count, and its last 100 bytes were stored after the fourth MiB.
Without `O_APPEND`, a reader on another mount saw zeros that nobody wrote.

**Cause.** The mount kept libfuse's default `FUSE_CAP_ASYNC_DIO`, so the kernel sent all parts of the call at once, and nothing ordered them.

**Fix.** The mount clears the flag. The kernel now sends a part after the reply to the previous one, and stops at the first failure.

**Test.** `test_parts_of_an_asynchronous_append_stay_in_order`.

**Cost.** `io_submit` returns only when the transfer is complete. The prototype of this fix measured AIO and io_uring at depth 16 as 2 to 3 times slower.
