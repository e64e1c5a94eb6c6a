# A restart without the wait for the peers

**Problem.** Recovery could not tell a torn last batch from an acknowledged one with a zeroed sector (torn-writes.md), so every
restarted server waited up to 20 s for its peers to agree. It returned with that much backlog, which the next one waited for. In
`rename-race full --scale 0.2`, six successive restarts took 2, 7, 22, 22, 22 and 21 s.

**Options.** The first five were rejected on paper.

1. *A shorter wait.* It weakens the only cover for that damage.
2. *Wait only if recovery discards something.* A wholly zeroed batch, which is one sector of a 4 KiB disk, leaves no trace.
3. *Wait only for the keys that changed just before the crash.* The server has forgotten them, and the peers' marks have no time.
4. *A synced commit marker.* A second sync for each batch.
5. *The position in `/run` or `/dev/shm`.* It lives exactly as long as the boot. But it does not survive a clean reboot or a container's
   restart, and it outlives a deleted store.
6. **Chosen: a watermark file in a shared mapping,** updated before each acknowledgment. A batch costs a checksum of 24 bytes
   and two stores. `pwrite` would report errors instead of raising SIGBUS, but it is a system call that updates the inode, on the
   event loop. The mapping faults only once after each writeback. I did not time that fault on a busy disk.

**Two separate facts come from it.**

- Any valid position, however stale, was durable. A log that ends below it is corrupt, and a bad blob at or below it is lost alone.
  This is stronger than the wait, which needed both peers: a zeroed batch after a process crash is now safe with a peer down.
- In the same boot, or after a shutdown, the position is exact, and the wait is unnecessary.

**What the first idea lacked.**

- The doubt after a power cut must survive a process crash during the wait. It is a flag in the file, cleared at the first vote.
- A file system can lose its cache without a reboot, as when a disk is unplugged. Recovery therefore also requires that the log ends
  at the watermark or one batch later, without torn remains. A stale watermark then passes only if all later acknowledged batches
  but one have vanished whole. Such an image equals an earlier one, which is the block-level rollback of the assumptions. A mount id would
  be exact, but changes with every mount namespace.
- **Found by the simulator** (3 of 30,000 seeds, with the new fault `zero the last batch`): recovery reported the corruption, the store
  stayed in place because a peer was down, and a power cut took the watermark back. The next recovery saw a torn write, and the server
  voted without an acknowledged change. Recovery now syncs the watermark before it reports. 60,000 seeds then passed.
- **That fix covered only one of the reports** (seed 90056761). The header of an unsynced batch can reveal the damage first, and the power
  cut took that back too. Recovery now syncs the watermark whenever the replay reports corruption.

**The price.** A zeroed empty batch at the end of the log now causes a rebuild, although nothing was lost. Truncating the file under a
running server kills it with SIGBUS, which is an ordinary crash. A store of an earlier release waits once.

**Result.** The same command, one run each on 18 shared vCPUs, with the data in memory:

| | offered publishes/s | kill to vote, s | the 48 faults took |
|---|---|---|---|
| before | 3,017 | 2 to 22 | 108 s |
| after | 4,352 | 1.4 to 2.2 | 24 s |

## Restarts hid a lost batch from the peers

A peer compared the position that a server's log had recovered with the last position that it had seen. Every recovery appends a batch,
so a server that lost a batch in a power cut and then restarted again before it met a peer passed that check. The peers had cleared their
marks, so nothing repaired it, and a deleted name could return once they dropped its tombstone. A review found it; a directed test fails
with `fsck: server 0 lacks the newest version`.

| option | result |
|---|---|
| Keep the first recovery's position in the watermark until the server votes | Not built. The watermark is not synced then, so a power cut could restore the old position, and all three servers would refuse their stores. |
| Save the reported position in the metadata row for every header | Built and removed. The row's batch is sealed by an empty one, which advances the position again, so an idle server wrote forever. |
| Save it only for digests, which are what a peer relies on | Chosen. It needs replica format 2. Losing an empty last batch no longer causes a rebuild. |

Seed 91012460 zeroed the last batch of a disk between its power cut and its move to another machine. The random faults do not combine
a power cut with a zeroed batch, because they may also stop the peers, which the guarantees exclude. Only directed tests cover that.
