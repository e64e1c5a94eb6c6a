# History ids instead of wall clocks

**Problem.** `server adopt` and `server recover` took their epoch from the wall clock ([why](bugs/recovery-epoch-below-adoption.md)). With one clock 24 h fast, a later recovery got the lower
epoch, and one old replica superseded the restored set. Two related losses had tests too: a server erased a store that was newer than an adoption by release 0.2.0, and two old replicas formed a second set.

**Options.** All but the last were rejected on paper.

| option | verdict |
|---|---|
| a larger fixed margin | A backup that has missed one earlier command lands on the same epoch. |
| an order chosen by the other sets | A cluster of one set has none, and a full restore rolls all back. |
| ids, and any superset supersedes | A store's epoch could then fall. Its records would have higher ballots than its set, and a later `server recover` from it would start below them. |
| the same, and a set proposes above each ancestor that it meets | The ancestor may be met only through another set's relayed membership, which proposes nothing. |
| **ids; a superset with a higher epoch supersedes, and everything else diverges** | Chosen. Epochs never fall in a store. An ancestor that is over 3,000 epochs ahead has had a wall-clock jump that the backup lacks, so it has in fact diverged, without an id. Stores of earlier releases need no migration. |

**Encoding.** A membership is positional inside five stored structures. The epoch 0xffffffff marks a list of ids, so a membership without one keeps its bytes.

**Who may serve.** Letting both histories serve loses the writes to one. Stopping a set for any diverged replica would let one forgotten disk stop a working set. A replica therefore waits only while
it hears from a diverged voter or sole survivor. Old replicas contact only their old peers, and all restored members contact the old addresses, so the restored set ends up serving (`OldReplicasStopVoting`).

**Clients.** A mount never changes to a diverged history, because it cannot know which is the later one. Servers must: the other sets keep running while one is restored. They follow after 2.5 s without a
voter of the known history. That replaced the restart of a spare after a restoration (`ClusterSurvey::HasRestoredSet`).

**What the clock had also done.** A creation names an epoch of its inode's set, and is unusable until that set has reached it. With the clock, a restored set nearly always had. It now proposes a higher epoch on
demand, until `repair` has run (`SetExceedsTheEpochOfACreation`).

**A mistake of the first version.** Every member proposed the ids that it had heard of. A peer then proposed the membership from the adopted member's header, in which `server adopt` had cleared the
address, and the set lost that member's new address (`TheAdoptedDiskOfAFormerSpareRestoresTheQuorumAtANewAddress`). Only an adopted member proposes now.

**Release 0.2.0.** Its adoptions left no record, and none can be derived. A retired store is therefore moved aside instead of erased, unless it has voted beside both peers since the upgrade.
One peer would not do: two late servers can vote with each other. The set does not import blobs from such a store, and it keeps its space until an operator deletes it.

**The second set.** Two isolated old replicas [cannot know of a recovery](bugs/old-replicas-serve-while-set-is-down.md), so only the command can refuse. It took silence for loss. It now needs an answer without a usable
replica from each peer's recorded and configured address, and from each spare, because a survivor that was down may not know that spares have replaced its peers. `--destroyed-server` replaces
an answer. A false one still allows a second set, under any algorithm. The same rule covers the silent successor of a retired survivor, which had no way out except starting it.

**Limits.** The 32-bit digests or the random epochs of two histories can coincide, with a probability of 2^-31 and about 2^-18. The second lets a replica accept a stray ballot of a client that has not yet had a reply from it.
Two restorations by earlier releases are still ordered by their wall-clock epochs.

**Cost.** 4 bytes in each reply, and in each membership 4 bytes for each command. One round trip before the first call on a set with a history, as before for any epoch above 0.
