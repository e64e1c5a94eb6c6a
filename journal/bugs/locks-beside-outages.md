# Four errors of locks and running binaries

**Found by** an independent model-run test of the clients.

| symptom | cause | fix | reproducer |
|---|---|---|---|
| After an outage, `flock -n` found the lock of an exited job busy. | A `close` in an outage returns before its release and its closing mark are stored, and both race with the waiting request. | A conflict is no answer until 2 s after the recovery. The same holds for `F_GETLK`. | `lock_of_exited_job_is_busy_after_outage` |
| `execve` gave ETXTBSY for a closed binary. | The 2 s for which it waits for the writer's marker ran during an outage. | A stalled query does not count, and the wait starts again at a recovery. | `outage_gives_text_busy_after_close` |
| With `buffered_writes`, a signal in an outage failed an unlock, and the lock stayed. | The flush before each request returned before the handler's deferred release. | The handler flushes, as that of `close` does. | `buffered_unlock_keeps_lock_after_signal` |
| Jobs with range locks on common files aborted each other's renames, until EBUSY. | Each queued only on its first locked file, which was a private one. | A repeated attempt queues, in key order, on each inode where it has met another holder. | `publishes_under_range_locks_abort_each_other`: 369 renames in at most 6.3 s each, instead of about 55 in up to 47 s |

**Invariants.** No timer that takes another client's silence for an answer runs while that client cannot write. No error skips the release of a complete unlock.

**Cost.** For 2 s after an outage, a non-blocking request waits for a live holder too. A first attempt under common locks can still be aborted.

**Still open.** A client that has not noticed the outage, or whose holder reconnects over 2 s later, can still find the lock busy.
