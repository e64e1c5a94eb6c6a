# A gate on each set admits the requests of a slot

**Problem.** A slot must change its set while clients with any older map keep working. Until now a server compared each key with a fixed formula before the handler ran, and heal skipped every key that failed it.
The protocol of the move had been model-checked for one key with blobs. This entry is about what the replica needs beyond that model.

## Decisions

| question | options | choice |
|---|---|---|
| Where is the gate checked? | Once before the handler; or again after each wait. | Both. An accept can wait a second for a lease, and a scan for the disk. The acceptor repeats the check after its last suspension. A request that changes nothing is handled again if its gate has changed meanwhile, which also covers a move there and back. |
| How does a replica find its gates at its start? | 16,384 lookups; a derived table; a counter with a bit for each 256 slots. | The counter. A derived row can be lost in a salvage of the index, and the slot would then silently reopen. A lost record is a lost key, and refuses the slot. A cluster without moves does no lookup. The cost is up to 16,384 lookups at the start of a grown one, which I have not measured on a cold hard disk. |
| Which rows does heal copy? | Those of owned slots once the cluster has grown; or all. | All. A learner does not know that the cluster has grown before it has copied the gates, and a gate is the last key of its slot. The cost: a misplaced record from wire version 3 now survives a rebuild. `fsck` still reports it. |
| How does the witness know that no lease is left? | Search the lease tables; the tracker's start plus one lease; the latest expiry of each slot. | The expiry, in 128 KiB. A slot without leases then needs no wait at all, so a small cluster doubles in seconds. |
| What does a redirect say? | The gate's move id; or the id of the move that brought the slot. | The second, `arrival_move_id`. A claim raises the move id at the source, so "source, n" would tie with the later "destination, n". |
| How do the stamps of removed names move? | With the guard's accept, and again in the delta; or in a request of their own. | Their own request, once. The tracker keeps tombstones, so each stamp after the scan travels in its entry. Nothing is added to the pause, or to an ordinary accept. |
| How does a collector avoid a redirect? | A proposer that is bound to its set; or a condition in the mutator. | The condition: the map still names this set, and the gate has the same move id. It also covers a return of the slot. |

## What the model lacked

Each of these was found by reading the code against the plan.

| case | consequence | rule |
|---|---|---|
| A creator writes a new inode without a prepare. | The source's floor refuses that accept once the file has been deleted. The destination has no such floor, and would revive it. | The gate refuses ballots up to the witnesses' clock. |
| An import brings back blobs that an earlier value had dropped, also after a release. | The audit's list of deleted blobs, or an audit that is still running, erases acknowledged data. | An import replaces the list. An audit erases only under the move id with which it began. |
| An imported blob id can be above the version of its import. | The sweep after a rejoin takes the blob for garbage. | The replica refuses such an import. |
| A file above 2 MiB takes several imports, each of which may free blobs. | Its audit stays queued until the slot opens. From 65,536 such files, `status` would call the server behind. | An import with the extent map of its predecessor queues none. |
| A page fault cannot use a lease below 0.1 s, and gets none after the deadline. | It would stall before each seal, and for 2 s after the death of a mover. | A new page lease lasts at least 0.3 s. Renewals still end by the deadline, so the witness recalls only the holders that are faulting. Full leases for all would put a recall of every mount into the pause. |
| A recovered or restored set has old gates. | A slot has two owners, or none. | See below. |

## Recovery

Reading every other set's gates would take a scan of each set. Their slot maps have the same facts in one message, because each replica merges the locations that its gates prove.
A location is a fact about the past, so a gate that is read later and contradicts it has been rolled back. That makes the comparison safe beside running moves, and `server adopt` of one healthy disk pauses only that replica.

If the set has lost an arrival, a source that has not released the slot has all of its old files, while the set may lack any of them. So the slot returns to the source, and the recovered set refuses the heal barrier until then.

A recovered destination may keep its orphans for ever, because the source has ended the grace period in the lost state. Clearing the flag unconditionally would expose the open files of a client that has not noticed the move,
so the replica asks the source whether it still has reports in the slot.

**Limits.** The replica waits for a quorum of every other set. A backup from before the first `set add` is the subject of the next section.

## A backup from before the growth

Such a backup shows no sign of growth, and neither does the configuration of its time. The replica used to serve until a peer sent it the layout. On real processes that took 2 and 9 s, in which a client with
the old file read the old version of 10 files of 20, although the added set had the acknowledged one. A write in that time would be erased with the slot.

| option | result |
|---|---|
| Wait one round of the gossip at the start. | Rejected. A round takes 5 s for each server, and the added sets may be down. |
| Ask all other sets after every recovery. | Rejected. `server recover` starts from a member, and a move needs all members of its source, so that store has the layout. One set's outage would stop every recovered one. |
| Keep waiting for a first layout after `repair`, and compare the gates then. | Rejected. The first ordinary `set add` after a recovery would stop the set until the new servers run. |
| **After an adoption, ask all other sets of the file.** | Chosen. With three sets, the last server served 0.42 s after the last vote, in three runs at a load average of 160. An adopted set now needs a quorum of every other set for its start, as `repair` does. |

**What no algorithm can detect.** Let every set of the old file return to its backup, and let its servers and a client start with that file. In one run the cluster has grown since the backup, and the messages of the added sets
are delayed. In the other it has never grown. The disks, the files and the messages that the restored servers get are the same in both, and they have no address of an added server to ask. In the second run the restoration must
end with a working cluster, so they serve the backup's version, and they do the same in the first. The current configuration tells the two apart.

### If `repair` ends before the layout arrives

A review found that the gates were then never compared, so a slot kept two owners without a time limit. The simulator confirmed it: a minute after the added set's return, the restored gate was still `kOwned`.

| option | result |
|---|---|
| Recover whenever a location shows a missed departure. | Rejected. Each ordinary move shows one while the source is `kCommitted`, and so does a replica that lags. |
| **In a set that has ever been adopted, wait 1 s for heal, read the chosen gate, and recover if that contradicts the location.** | Chosen. A set without an adoption runs none of it. In an adopted one, only a replica that lags for over 1 s sends a read. |

Without the repair mark the set's mover runs, and each claim that the true owner refuses raises the gate's move id above that of the location. An owned gate is therefore compared by the id of its arrival.
Whether the claims overtake the location depends on the schedule: the first version of the test passed without that rule, and the final one fails. A second test writes such a gate, and fails without the rule too.

With that alone, the set served from the layout's arrival until 1 to 2 s after that of the locations, and its mover could have given an old copy to a third set. So an adopted set also recovers at once if it first learns of a set
that is no longer joining. An ordinary `set add` announces the joining set first, and stops no server that gets that layout. The mover starts no move while the gates are unverified; that rule has no test of its own.

### Which servers confirm a slot map

Any two answers used to count. With two empty replacements in each other set, the restored set served a slot that it had given away. Now two voters must answer, or else all three servers, since no further copy exists.
Requiring voters alone would block the recovery on a set that has lost two disks, or that is joining. A set without a quorum whose third server is silent now does block it.

`adoptions` is never cleared, so after one adoption every later `server recover` or `recover-keys` waits for the other sets. Telling the adoption's repair mark from a later one across a restart needs a stored field, so the manual states the wait instead.

## What failed

- The healers' rewrites first skipped the FIFO lock, because its requests carry no flag. A learner and a voter then preempted each other: 237 MB for 40 MB of files in `DisputedKeyTest`, whose limit is 168 MB. They take the lock again, and go on without it at a moved gate.
- I blamed one more random number for three tests that began to fail. Removing it changed nothing. Two of them had passed by their schedule alone, and showed older faults:
  - Two runs of a bulk copy that meet within growing blobs each fetched whole listed ranges, of which the other had stored a part: 1.00 to 1.19 times the bytes over 8 seeds. Ending a run whose window is a third repeated gave at most 1.05, but one seed fell from 0.72 to 0.17 of the disk's rate. With a half it gave 1.07. The request now names the offset at which the copy ends: 1.002 times the bytes on all 8 seeds, at 0.61 to 0.72 of a hard disk's rate.
  - The import from a store that was set aside checked the space once for a step of up to 8 MiB. With a reserve of 512 KiB it filled the disk, the store failed, and the import began again after each recovery. It now checks before each blob.
