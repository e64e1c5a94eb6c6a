# Some calls succeeded after a buffered write had been lost

Found by an independent model-run test of the clients.

**Symptom.** After a buffered write had failed, a write with `RWF_DSYNC` on its descriptor extended the file past the lost range, and `fsync` on another descriptor succeeded.

**Cause.** Only buffered writes, and `fsync` and `close` of that descriptor, checked its result.

**Fix.** Every write on the descriptor checks it, and `fsync` checks those of all the file's open descriptors.

**Test.** `test_call_reports_a_failed_buffered_write`.

**Cost.** None.
