# The waiters of a frozen mount kept a free lock from everyone

- **Found by** an independent model-run test of the client's protocol.
- **Symptom.** With 128 waiting threads on a frozen mount, another mount got the free lock after 39 s.
- **Cause.** Each thread had an entry in the server's queue, and each entry's turn lasted 0.3 s.
- **Fix.** A session's equal exclusive requests queue locally, and only the first queues on the server. The next one enters with the credit
  of its whole wait.
- **Test.** `LockFaultTest.ManyWaitersOfAFrozenClientDelayAnotherOneByOneTurn`.
- **Cost.** Between two waiters of one mount, a later waiter of another mount can get a turn.
