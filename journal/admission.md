# Which peers a restarted replica needs

**Problem.** A replica voted after the check of either peer. If its disk had lost a write that it had acknowledged, the other holder was down, and the third replica had missed the write,
two replicas served the older value. Three expected-failure tests showed it: after a power cut, after a rollback to the image of a shutdown, and in a container with an emptied `/dev/shm`.

bugs/lost-writes-beside-lagging-peer.md proved that the harmful run equals a harmless one, and concluded that both must vote. The other conclusion is that both must wait. The second copy exists, on the silent peer.

## The rule

| evidence | needs | why that is enough |
|---|---|---|
| The log reaches the volatile watermark. | either peer | Each acknowledgment follows an update of that watermark, which is on no disk. |
| The log ends at a shutdown. | the witness | All starts from one image name the same peer. The first stores a higher position there before it votes. |
| None. | both peers | A lost write is below an announced position, which its holder's check detects, or undecided on its holder. |

The page cache no longer counts as evidence, which removed `mincore` and a direct read. A torn batch after a process crash used to make the log incomplete. It no longer does, because the volatile watermark shows that it was never acknowledged.

## Replacing the lost votes

The earlier code asked both voting peers for a barrier, and skipped that if one was starting, was full or had lost keys. After a power cut of a whole site all three are starting, so it never ran there.

| option | result |
|---|---|
| Wait until both peers vote. | A deadlock after a site-wide power cut. An earlier attempt left 10 of 1,505 seeds unfinished. |
| Store the holder's undecided version as it is. | Rejected on paper. The replica may have promised a higher ballot to a proposer that continues from the older value. A reader would see two equal versions, and the value would then be overwritten. |
| Mark each such key as lost, and restore it after the vote. | Rejected on paper. Writes in flight at a power cut are normal, both other replicas would mark the key, and the loss of the holder's disk in the next second would block it for good. |
| **Rewrite it before the vote, with the holder's promise.** | Chosen. A replica that is starting answers that prepare, so no replica needs a voter. |

It lists only the undecided versions, so it also replaced the barrier, which waited for the peers' whole backlog, and the scan of all records that followed a blocked barrier.

- **A key that cannot be stored** (no blob, no space, a closed guard) is lost after 5 s. Only one of the two replicas that lack it may refuse it: `server recover-keys` restores a key from a peer that does not. The higher index goes first.
- **A late accept.** A proposer may still count the lost vote. The peers therefore refuse the ballots from before the listing. That preempts each round in flight once.
- **The membership.** The replica takes over the highest accepted proposal of its peers, and then their promises. It used to wait for the decision, which partitioned peers never reached.

## The witness

- It is needed in the same boot too. The volatile watermark protects that start, but only the witness can later tell that the image has been used.
- The shutdown asks both peers for their state. The monitor's last reply may be a second old, and would name a peer that has just died.
- The lower index wins a tie. With "the next peer", a whole set that shuts down forms a cycle, and any dead member blocks another.
- An offline command names no witness. It keeps an earlier one. Otherwise its seal counts only with the volatile watermark, as does that of an earlier release.
- `server adopt` has its own state, which needs one peer. A prototype without it kept two adopted backups from voting.

## The operator's command

`server replace` tells both waiting peers to skip the server, in memory and for their current start. It then stops unless a spare or an address is named, because a replaced server erases its store,
which may have the only copy of the write. If the skipped server returns, its version wins unless the key has changed since.

## Cost

| event | before | now |
|---|---|---|
| crash or reboot, also beside a dead peer | votes | the same |
| power cut, and a peer stays silent | votes | waits for that peer or an operator |
| the witness dies during a reboot, or the reboots of two members overlap | votes | waits for the witness or an operator |
| crash with an emptied `/dev/shm` beside a silent peer | votes unless the watermark was evicted | waits |

## Replies from before a loss

Seed 3294: a reader kept the lagging peer's "no record". Server X then lost the write, voted once both peers held it, and also answered "no record". The same holds within one call, for every quorum read.

| option | result |
|---|---|
| Discard the earlier polls when a replica's version decreases. | Was in use. It misses a reader without an earlier reply of X. Removed. |
| X copies whatever either peer has. | Rejected on paper. That is the barrier over the whole backlog again. |
| A new epoch after each unproven log. | Rejected on paper. Starting replicas would have to vote on it, and it preempts every round of the healthy pair. |
| The reply states X's uptime. | Rejected on paper. The clock of a paused client stops. |
| The client learns each boot id before a call counts. | Rejected on paper. The first request to each replica, such as a hedge, would need a second round. |
| One number for the set, spread like the epoch. | Rejected on paper. If X dies between telling its two peers, and they are partitioned, they form no quorum. |
| **One count for each replica, in each reply.** | Chosen. It costs 12 bytes in a reply, and two exchanges of headers in such a start. The client keeps no state. |

X increments its count before the listing and after the reconciliation, and waits each time until its peers have stored it. A reply has the counts from the start of its request.
A reply of X and one of L combine only if they agree on both their counts. Then both precede the listing, or both follow the reconciliation, because X does not vote in between.

| quorum | covered by |
|---|---|
| prepares, accepts, reads, listings, shard reads, grants and renewals of leases, votes on the membership | `Call`, which discards the outdated reply |
| the polls of one read | `ReadRule` |
| the closing of a directory | It counted replies as they arrived, and now checks their status. |
| page leases from several calls | No change. The version of the pages comes from a read, and a replica withholds an accept while its grant lasts. |
| reports of open files | They were not covered at all: a lost report let the orphan be deleted. X now copies its peers' lists before it votes, and a client repeats a report when it sees a new count. |
| a learner's copy | No change. It reads both peers, so a write that one has lost is on the other. |

**A delayed accept on the membership could lose data.** X's lost vote and a peer's late one chose one membership, and X with the third replica another. Each half can then confirm writes. The first increment fences that.

## A skipped witness

An independent test lost a write in 3 of 3 runs on real processes: shut down server 0, copy its store, kill its witness 1, start 0, skip 1, and write. Kill 0 and 2, return 0 to the copy, and start 0 and 1. The old content stayed after 2 had returned, for two reasons:

- Server 2 did not detect the rollback. Only a digest announced a position, and the kill came first. A few restarts of server 0 would have hidden one anyway. Such a start is now stored by the other peer before the vote,
  and every header carries the latest one of each member. A store without it is refused, by the witness too once it has heard from either server.
- Server 2 held the write as undecided, and its own repair discarded it: the prepare asked the first two voters, which agreed. So a skipped *third* voter never restored a write, against the manual, and the one test skipped the second. A healer's prepare now includes its own replica.

If the witness has admitted another start from the image, it sees that when it learns of the first. It then reports the rollback, and marks the set for `repair`, because the merged histories may disagree on names.
A holder that a spare has replaced meanwhile still causes that report with its first header, but restores nothing.

## A retired holder

The log loses only its end. If X still has the change that retired the holder, it has all votes that it shared with it. Otherwise X learns of the change while it is starting, and waits until the successor has taken over the retired store.
The wait ends if the retired server answers without that store, or by `server replace`.

## A move that a power cut interrupts

Both remaining members had accepted the new address, and waited for the old one. A starting member now installs a proposal that a peer has accepted with the same number. The first version also counted a vote that
was taken over from that peer, which an existing test exposed. That is unsafe, because a lost promise may exclude the vote. A takeover therefore raises the promise, and only a vote at its promise counts.

## What no algorithm can detect

**A rollback beside a skipped witness that has heard nothing.** Both runs begin alike: server 0 shuts down and names 1, and 1 crashes.

| | harmless run | harmful run |
|---|---|---|
| then | 2 dies. | 0 starts, an operator skips 1, and 0 and 2 confirm a write. 2 dies, and the disk of 0 returns to the shutdown. |
| at the end | The machine of 0 reboots. 0 and 1 start. | The same. |
| disk of 0 | the shutdown | the same image |
| memory of 0, `/dev/shm` | empty | empty |
| disk and memory of 1 | from its crash | the same: it did not run |
| messages | none from 2 or a client | the same |

The first run is a reboot and a process crash beside a dead peer, which must keep working (`RebootWorksBesideARestartedWitnessAndADeadPeer`). So the second votes too. The command cannot leave a trace either: it is needed because 1 is silent, and
what it tells 0 and 2 is rolled back or dead. Requiring a witness that has kept running does not help, because a partition gives the same two runs. Any message from the first start or from 2 ends the window.

**The other holder has lost its store.** No copy of the write is left, and both survivors equal those of a run without it.

**The other holder is skipped.** The survivors equal those of a power cut without a loss, and the command exists to let those vote. It names the risk. When the holder returns, a write that it holds as undecided equals
one of a dead client, so nothing can report it: it is restored, or superseded by a later change.

## Found afterwards

**The list of undecided keys skipped batches** (seed 540008154), because it searched them in the order of their ring. They are sorted now.
