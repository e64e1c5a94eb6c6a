# Fences in the value, and a create that carries its inode

**Problem 1: a commit bound to one ballot.** In the starting design a rename commits only at the ballot named in its
intent. Each preemption on the destination then costs a new intent, a round to disk on another set, while the FIFO lock
is held. Twenty racers on one name is the main job, so that is the common case.

**Choice.** The destination's value has a `fence`, a clock. A commit is an ordinary exactly-once update that checks
`fence < operation id`. Racers write their intents once and contend on the destination only, and the renames of one
client share an accept. Each attempt has a fresh id, which removes `abort_ignores_ballot`, `settle_compares_ballot` and
`retry_prepares_in_parallel`. The cost: a fence also aborts older operations on the same destination, which retry.

A trap: a key without a record reports the replica's tombstone horizon as its fence, and that differs between replicas.
An abort decided from it could be contradicted by another quorum, so only a stored fence decides.

**Problem 2: create.** The design sends entry and inode in one message that a replica accepts atomically, and needs
recovery of half-accepted pairs plus an intent and a receipt for the new link. No model had checked it.

**Options** (counted, not measured)

| | rounds to disk | register updates per publish | multi-key accept |
|---|---|---|---|
| inode with an intent, then entry | 2 | 7 to 8 | no |
| one message for both | 1 (2 on another set) | 8 | yes |
| the entry carries the initial inode | 1, on any set | 6 | no |

**Choice: the third.** A failed create leaves nothing behind, and mkdir needs no intents on its 16 guards. The risk is a
slow client that materializes an inode after it was deleted and its tombstone dropped. Deletion and drops both raise the
fence, and whoever finds the fence too high checks the entry, which sheds the creation before the link can move.

**Two closed guards can wait for each other.** With slow clients, D's guard can name a commit key inside P while P's names
one inside D, and neither fence can be accepted. A directory's link therefore gets a new id at each rename, and a guard's
intent names the link that it needs, so a plain read can decide it.
