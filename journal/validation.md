# Validating stored values

**Problem.** Servers checked only the structure of a value. One accepted inode with 80,000 unmerged edits made a set unavailable
across restarts, because each audit resolved them in quadratic time on the event loop. One guard whose intent committed under
itself deadlocked every proposer that met it, and with it the only sweep that deleted orphans. Names such as `a/b` were stored.

Strict rules are easy. The difficulty is a disk that already holds such a value: Paxos must be able to rewrite it, and removing a
file means changing its inode.

**Options** (reasoned, except where noted)

1. *Strict decoding everywhere.* A learner stalls on the key, and the file can be neither read nor removed.
2. *Normalize on read*, so that every process sees a valid value. It suits a size or an intent, but 80,000 edits have no valid
   form without new pages, so a `chmod` would have destroyed data.
3. *Two levels.* `DecodeValue` is what any release may have stored, and all code must survive it. `DecodeValidValue` is what an
   accept needs, unless the replica's stored value is invalid too.

**Choice: 3.** It destroys nothing: writes merge the 80,000 edits away, 1,024 at a time. `stored_value_fuzzer` turns the rules off, to
test the first level.

**A wrong first version.** An invalid value on only one replica cannot be rewritten to the others. The proposer first dropped that
promise and used the other two, as it does for lost blobs. That needs three voters, so a learner would have waited for itself.
Servers now accept a rewrite from a holder of the admin key, which healers are, and the special case in the proposer is gone.

**The real client broke one rule.** For the temporary name `..tmp` it predicted a rename onto `.`. It no longer predicts that.

**Cycles.** No rule on one value excludes two guards whose intents commit in each other's directory. Aborting such intents is unsafe, since
reads of several keys are no snapshot. The wait for a guard has the operation's timeout instead, and a sweep stops counting tasks that stall. A [fence passes a closed guard](bugs/cycle-of-guards.md), which ends the cycle.

**Abandoned changes** share a table with orphans, and a new table would change the disk format. A second scan would double the
cost of a backlog of orphans, so their keys are also kept in memory, and reloaded from the table after a restart or an overflow.

**The clock.** A limit that grows with uptime, or any token bucket alone, lets a faulty client raise one set beyond what another set
admits, and correct clients carry that clock there. A replica that has refused a clock therefore asks the other sets, whose
clocks it trusts. The bucket can then be small: a minute, refilled at 1/16 of real time. Under a continuous attack on 240 servers, the upper half of
the range lasts about four years (computed), against 2,000 requests before.
