# Which peers a restarted replica needs

**Problem.** A replica voted after the check of either peer. If its disk had lost a write that it had acknowledged, the other holder was down, and the third replica had missed the write,
two replicas served the older value. Three expected-failure tests showed it: after a power cut, after a rollback to the image of a shutdown, and in a container with an emptied `/dev/shm`.

bug-lost-writes-beside-lagging-peer.md proved that the harmful run equals a harmless one, and concluded that both must vote. The other conclusion is that both must wait. The second copy exists, on the silent peer.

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

## What remains

- A lost write whose other holder has lost its store, has been skipped, or has retired before the third replica caught up. Both survivors equal those of a run without the write.
- A start that voted without its witness, a rollback to the same image, and a second start beside that witness before it has ever heard of the first.

## Cost

| event | before | now |
|---|---|---|
| crash or reboot, also beside a dead peer | votes | the same |
| power cut, and a peer stays silent | votes | waits for that peer or an operator |
| the witness dies during a reboot, or the reboots of two members overlap | votes | waits for the witness or an operator |
| crash with an emptied `/dev/shm` beside a silent peer | votes unless the watermark was evicted | waits |

## Found afterwards

- **A read combined replies from before and after a loss** (seed 3294). It kept the lagging peer's "no record" from before a restart. The restarted replica had lost the write, voted once both peers held it, and also answered "no record".
  The read rule now discards its earlier polls when a replica's version decreases. That covers this seed, and has no mutation test. It does not cover a reader that had no earlier reply from that replica.
  A complete fix must tie replies to the admission, for example by a boot id in each reply, or by a new epoch after an unproven log.
- **A skipped witness allows a loss** (an independent model-run test, 3 of 3 runs on real processes). Shut down server 0, copy its store, kill its witness 1, start 0, run `server replace --index 1`, and write.
  Kill 0 and 2, return 0 to the copy, delete its volatile watermark, and start 0 and 1. The old content stays, also after 2 returns. Why the holder's return does not restore it was not traced.
- **The list of undecided keys skipped batches** (seed 540008154), because it searched them in the order of their ring. They are sorted now. The fix has no regression test.
