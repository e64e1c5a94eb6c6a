# A failed holder kept its FIFO lock for eight latencies

**Found by** a model-run trace of `rename-race full`. A rename waited 1,758 ms in one `Lock`, and an observer's `readdir` 1,444 ms.

**Cause.** Above a latency of 10 ms, a FIFO lock lasted 50 ms plus eight times the latency, like the timeouts that span several rounds. But the holder renews it, and renewals wait in no queue.
So the extension only delayed everyone behind a holder that was killed or frozen.

**Fix.** The margin is twice the latency. The wait for the owner of an intent keeps the factor of eight, because nothing renews it.

**Test.** `LiveHolderKeepsItsLockAndAFrozenOneLosesItWithin200Milliseconds`. With 100 clients in place of its 72, the wait fell from 572 to 196 ms.
In single runs of the scenario on a loaded machine, the observers' slowest call took 1,453 ms before, and 144, 324 and 219 ms afterwards.

**Cost.** On an overloaded set a holder renews up to four times as often, and one that pauses for two latencies repeats its turn.
