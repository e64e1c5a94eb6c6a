# A small spare filled its set, and a slow member could not be replaced

**Found by** an independent model-run test of reboots and spares.

**Symptom.** A spare of 290 MiB took over in a set of 1 GiB with 235 MiB of data. The set deleted its trash and gave ENOSPC.
`server replace` of a member with a failing disk waited for that member to catch up, while `status` blamed its healthy peers.

**Cause.** A spare needed only room for the data and half of its reserve. The command ran barriers over all three members, and `status` took the slow member's unconfirmed marks for its peers' backlog.

**Fix.** Without an operator's choice, a replacement never shrinks a set to more than 75% full. `server replace --spare` accepts a tighter fit.
The command uses the barriers of `check-stop`, which need only the two peers, for at most 20 s. `status` ignores the marks of a slow reporter.

**Test.** `small_spare_empties_trash_and_fills_set.py` and `slow_member_cannot_be_replaced.py`. **Cost.** A set whose only spare is tight stays on two members, and `status` says why.
