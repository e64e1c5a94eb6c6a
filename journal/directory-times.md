# A directory's times

## Problem

Each shard stored the highest wall time of its entries, and a directory's times were the highest of its shards. After a mount whose
clock was 30 days ahead had created one file, the mtime stood still, and Python, which lists a directory again only when the mtime
differs, missed new modules. The same maximum had four more faults:

- It hid a change that was stamped first and committed last, also with perfect clocks.
- An explicit `utimens` gave way only to a change with a higher wall time.
- The link count came from the replica with the higher wall time, which could be the one that lagged.
- A rename stamped its source with the intent, so a failed rename changed the times.

## Options

None of the rejected options was built; each fell to a counterexample.

| summary of a shard | fault |
|---|---|
| The wall time of the change with the highest logical clock | A client takes its clock before the accept. If A takes 9, B takes 10 and commits, a reader lists, and then A commits, nothing changes. The clocks of two sets also differ for a while after a restart. |
| A counter or a clock that each replica assigns | The third replica stores changes later, and repair coalesces them. The time then depends on which two replicas answer. |
| The replica refuses a stamp below its latest | Concurrent creates in one shard gain a round. |
| A sum of hashes of the present names | Two replicas' sums cannot be merged. The source of a rename leaves when it is settled, so the mtime changes again 20 ms after each publish. |
| **The latest 8 changes** | A change that 8 later ones overtake is lost; see below. |

## Choice

An entry stores the logical clock and the wall time of its latest change. A shard keeps the 8 highest such stamps, one for each
name, and a directory the 128 highest of its shards (`RecentChanges`). The mtime is the wall time of the highest stamp, plus a hash
of all the clocks that is below 65,536 ns. So a wrong wall clock lasts until the next change, and a change with a lower clock, or
with the same wall time, still changes the hash. A wider hash would reverse the order of consecutive changes, which are 0.1 ms apart
at best. Only in those two cases can a change keep the time: once in 65,536, or once in about 275 for a program that holds it in a double.

- **An overtaken change.** A client whose change took over 100 ms to commit, by the logical clock, stamps the entry again before it
  returns. That covers a withheld accept, a retransmission, a pause and a jump of the logical clock. The limit is ten hedge delays and two syncs, so it
  grows when the set is slow. Without the syncs, a set with a disk of 100 ms fell to 57 publishes in 20 s, where its test demands 67. The hedge delay is taken
  before the accept, because a withheld accept raises it. What remains: 8 changes in the shard, or 128 in the directory, overtake a change within that limit, or its
  client dies before the second stamp. The change then shows with the next one.
- **`utimens`** stores the time and the highest clock of the summary that it overrides, and holds while they are unchanged.
- **The ctime** takes the wall time of the inode's or the names' latest change, by logical clock, and a hash of both.
- **A rename** stamps its source when the intent is settled, with the receipt's values, so that everyone computes the same stamp. A file's
  rename within one directory does not: the times would change twice. Making the rename wait for its source would add a round to it. A shard instead
  counts its outgoing intents, and `opendir` and `utimens` scan such a shard and read the receipts.
- **`opendir`** reads every guard, and invalidates the kernel's attributes if they differ.
- **Rows of earlier releases** have no clock. Their maximum is used until the directory's first change.
- **A file's** times rise by at least 1 µs with each change, unless the previous one is over 10 s ahead. Always taking the maximum would keep a wrong clock for ever.

An accept that was never chosen leaves its stamp on one replica until repair replaces the record, and the time can alternate meanwhile.

A shard's row grew from 16 to at most 204 bytes. In nine alternating pairs of 5 s (32 library clients, 4 KiB, two sets), the publish rate was 0.82 to 1.12
of the previous one, with a median of 0.96, and the servers' CPU time for a publish had a median of 1.02. Other load on the machine moved the rate itself
between 1,800 and 9,400 a second, so the cost is not resolved.

## Pushing the summary to the inode

`RecentChanges::Merge` is commutative, associative and idempotent, for shards as for whole directories, and no replica adds anything of its own.
Each replica of a shard can therefore send its list as often and in any order, and the inode's replicas keep one merged list of at most 2.8 KB. A
lost list is restored by sending all again. `ApplyDirectorySummary` needs no change. Two things do not carry over:

- The subdirectory count is not a maximum. Keep it for each shard, from the sender whose `ShardSummary` compares highest, as `MergeShardSummaries` does.
- Push only the stamps of chosen records, since a merge never removes one.
