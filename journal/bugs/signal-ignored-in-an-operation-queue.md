# Processes under one lock file ignored SIGKILL in an outage

- **Found by** an independent model-run test of the clients.
- **Symptom.** With `outage_timeout`, 12 processes changed files under locks on one file. In an outage, four of them ended 27 to 32 s after `SIGKILL`.
- **Cause.** They waited in the file's operation queue, which polled no signal, and each call ahead waited for the quorum during its turn of 5 s. Directory moves and removals have the same queue.
- **Fix.** With an outage timeout, a waiter polls its signals every 0.4 s, and an interrupted one continues without its turn. It then meets the outage itself, or succeeds. The queue only gives an order.
- **Regression.** The first version did that without an outage too. In an independent model-run test, 16 of 678 renames by processes with a timer gave `EBUSY`. The client must now know of a set without a quorum.
- **Test.** `NameOutageWaitTest.InterruptEndsTheWaitBehindOtherChangesUnderALock`. In the original script the processes now ended within 0.2 s.
- **Cost.** An interrupted call can overtake others, and make one of them repeat its attempt.
