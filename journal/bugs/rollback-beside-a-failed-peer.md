# A rolled-back disk votes beside a peer whose disk has failed

**State.** Open. Found by seed 4901 of the simulator at 1863e412.

**What happens.** Server 4 returns to the image of a shutdown. Server 5, which has seen its later state, has had failed syncs and reports no usable store. A peer without a store counts as having answered, so server 4 votes with server 3. Server 5's store then opens again, and it reports the rollback. The run's history was linearizable; it failed because the set kept an orphan until `repair`, which nobody ran.

**Changed.** Only the simulator: its operator runs `repair` after that report, and `repair` must find no problem. The history check still applies to such runs. Later changes have redrawn the seed, so no known seed reaches that step.

**Possible fix.** A store that has failed but may open again should count as silent, until it is erased or an operator skips it.

## Seed 4969: a key without a holder

After a power cut, and on a network that corrupted most messages, server 0 could not copy an undecided write from server 2 and refused its key. The injector then wiped server 2, so the key stayed refused, as it must after two faults until `server recover-keys`. The injector now counts a server with lost keys as the damaged one of its set, unless the set has one already.
