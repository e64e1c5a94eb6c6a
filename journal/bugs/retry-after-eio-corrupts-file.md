# A repetition after an outage tore a frame, or appended a block twice

**Found by** an independent model-run test of the clients.

Invariant: a change with an unknown outcome is reported as such, or decided before the program can build on the old state.

| symptom | cause | fix |
|---|---|---|
| After EIO from a rename, the job rewrote its temporary file, and the old rename then published half of it. | The commit was accepted by one replica, and a lookup of the source raised no fence. | The session remembers such intents, and fences one when it meets it. A job that continues on another mount needs a new temporary name, as the manual's has. |
| A large append returned a short count, and the retry stored 1 MiB twice. | The kernel drops the error of a later part of a call, and that part was applied after the outage. | The descriptor's next write gives EIO. If the kernel has passed the first error on, the program gets two. |

**Tests.** Both scripts, and `SourceThatIsFoundAfterEioStays`. **Cost.** One round at the first lookup of such a source.
