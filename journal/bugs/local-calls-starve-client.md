# Chains of cached calls stalled the other calls of a library client

**Found by** an independent model-run test of the library.

**Symptom.** Beside 256 chains of leased `ReadFile`, a `PublishFile` of 20 MiB took 3 to 5 s instead of 0.2 s.

**Cause.** One start in 4,096 yielded to the event loop, which stopped only one chain. The loop polled its sockets after all chains had stopped.

**Fix.** From that start on, every chain yields.

**Test.** The library scenario `local_calls` failed without it. **Cost.** Not measured.
