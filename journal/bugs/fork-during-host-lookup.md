# A child of `fork` could not resolve host names

**Found by** an independent model-run test of the library.

**Symptom.** With host names in `cluster.toml`, 3 of 50 children that were forked beside connecting threads got "DNS has not answered" for ever, and hung in the client's destructor.

**Cause.** A lookup thread held the lock of glibc's resolver configuration at the `fork`. The exit of such a thread takes that lock too.

**Fix.** `fork` waits for the running lookups, and holds back new ones meanwhile. A lookup releases its thread's resolver state before it ends.

**Test.** `test_fork_beside_host_lookups` failed in 3 of 4 runs without it.

**Cost.** While no nameserver answers, `fork` waits for the resolver's timeouts. A shorter wait would leave the race in place.
