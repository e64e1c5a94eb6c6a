# With buffered writes, outage timeouts added up

Found by an independent model-run test of the clients.

**Symptom.** With `outage_timeout=10` and pending writes of five descriptors, a `pread` failed after 63 s.

**Cause.** Each buffered write, and then the call itself, started a timeout of its own.

**Fix.** The writes that have waited behind a refused one are refused as without a timeout, and the wait for them counts towards the caller's.

**Test.** `test_buffered_writes_of_several_descriptors_share_the_outage_timeout`.

**Cost.** None.
