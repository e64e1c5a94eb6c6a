# A cached read ended early without an error

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** With `cached_reads`, one in six `io_submit` reads beside an overwrite returned a short count. So did `pread` on a mount that had stalled.

**Cause.** The mount completes a running read from the earlier blobs, but did not take `io_submit` for a read. A stalled mount misses the recall, and so did not ask the replicas to keep those blobs.

**Fix.** `io_submit` is a read. A replica keeps the overwritten blobs of a file whose page lease has expired, for the same 8 s.

**Test.** The reproducer `cached_read_ends_early`. **Cost.** That garbage is freed 8 s later, unless space is short.

**Still open.** A read that outlasts those 8 s, or that the mount cannot inspect, ends early, because the kernel returns the bytes that it has copied instead of an error.
