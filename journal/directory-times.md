# A directory's times

The weights, the second stamps and the link count below were replaced: see [directory-stamps.md](directory-stamps.md).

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

## First choice: every reader merges the shards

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

## Second choice: the summary is in the inode

Reading 64 shards for each directory of a path, once a second on each mount, collapsed a farm of 4,020 mounts (`farm-load.md`). The limit of 128 changes and the
second stamp after 100 ms are gone; the rest of the first choice stands.

| where the merged summary lives | verdict, by reasoning; only the last was built |
|---|---|
| In a server's memory | A cold walk still waits for every shard. |
| In a row beside the inode; replica *i* sends to replica *i* | It needs its own heal, rebuild, salvage and deletion, and one broken link stalls a chain. |
| Clients send their changes while they settle them | The inode's set gets a request for each publish. |
| **In the inode's value, written by one server with Paxos** | All of that comes with the register. An accept that changes only the summary recalls no lease. |

- **A weight, not a list.** The sum of a shard's 8 clocks rises whenever its list changes, so the inode needs 24 bytes a shard, and no change can be overtaken by other shards.
- **The latest quorum read wins, not the maximum.** A maximum would keep an unchosen mkdir for ever. Each publisher compares with its peers and passes them its clock.
- **Undecided states are lower by one.** If no two replicas agree, or a rename out of a full list is open, the weight is reduced, so its decision changes the time.
- **Own changes** come with the accept's reply, so a `stat` right after a change equals the later ones.
- **Earlier releases** have no summary. The first complete `stat` writes it, so no server scans its directories.
- **All servers publish at the same logical clock**, so an inode gets one accept in 0.5 s.

The price is lag. Another client's `stat` was at most 1 s behind, and is now up to 1.55 s (`simulation_directory_lag`), plus 0.1 s in a mount's kernel: the interval, the batch delay and a
lease. The lease alone takes 0.95 s, so 1 s would need an interval below 50 ms, with ten times the accepts of a busy inode, or a recall from every mount.

The random simulator found three wrong guesses. "Whoever changes later publishes again" is false for a learner, so a publisher that finds a disagreement keeps its mark, and a
peer that differs sets one. That looped for ever on an unchosen stamp that a learner had merged, so a replica now adopts the list on which two agree. And two replicas
with one list can differ in their counts; the link count after `opendir` may then lag like that of a `stat`.

A run of 96,000 seeds found three more. Two rebuilds in a row lost the last mark of an unpublished shard, so a learner now copies the marks. Two undecided states can be equal although
a change was chosen in between, so a client hashes a fresh clock into each. And a client dropped an undecided state after a fixed time, although an outage kept it from the inode.

### Overtaken changes

| option | fault |
|---|---|
| A replica stamps an overtaken change itself | It cannot know whether it is in the quorum. The third replica would undo a `utimens` 10 ms later. |
| A sum over all changes | Dropped tombstones make the replicas drift apart. |
| A second stamp whenever one replica was overtaken | A busy shard would pay it for most changes. |
| **A second stamp if the merged replies are overtaken, and no later change followed during the sync** | See below. |

A client also reads the shard if a later round decided its accept, or if the two replicas stored it more than half a hedge delay apart. A server does so for each abandoned change.

### What remains

The two replies describe different moments. Replica A stores a change and replies; A and B store eight later ones; a program reads the times and lists; C, which lacks the eight,
stores the first. A directed test found this with a gap of 9 ms, hence the rule above. Below half a hedge delay it is open. The next step is a fingerprint of the linked
names in the shard's row, used only for agreement: A and B would then disagree, and the reader's weight would be undecided. Rows of earlier releases need a recount for that.

A read of the shard after every change of a name was tried. The directed test then missed 0 of 10 changes, but six other tests failed, three of them with faults. Three slow disks gave 178 publishes where 200 are
required, a returning server copied more records, and extracting a file took 6.5 round trips. It was left out. No rule on the two replies can replace that read, because both may precede the eight changes.

### Five failures in 194,000 seeds

The seeds are those of commit 50725bd. Later commits change their schedules, so unit tests cover the two fixes, with which the first four seeds pass on that commit.

| seeds | cause | state |
|---|---|---|
| 103702149, 104001658 | A publisher adopted the agreed list, and erased an old stamp that its replica had stored during the read. A learner later derived the stamp from the entry, so its list differed from the inode's for ever. | Fixed: adoption erases only stamps that the replica had before the read. |
| 103500064, 105304904 | A client could not read the outcome of an outgoing rename, and left it out of the undecided count. The rename was overtaken, so its commit changed no time. | Fixed: only a complete scan lowers the count. |
| 104503806 | Each of two replicas had missed a different `rmdir`, and later changes had overtaken both. Their lists and counts were equal, so the link count was one too high until repair. | Open. It needs the fingerprint of the linked names. |

A replica could also [erase an old stamp](bugs/adoption-erases-a-pending-stamp.md) while only it had stored the accept.

### Requests

As in `farm-load.md`, one run each, with a load average of 30 to 40. They omit the servers' own messages: for each server and interval, two to its peers and one to each set with a changed directory.

| frames a second on each mount | before, 4 and 80 sets | summary in the inode | and the lease changes below |
|---|---|---|---|
| 12 | 46, 127 | 39.0, 39.3 | 38.6, 39.1 |
| 1 | 148, 874 | 63.1, 64.6 | 60.4, 64.1 |
| 12, each in another directory | 101, 1,329 | 54.7, 53.9 | 54.2, 52.6 |

A renewal's reply carries a changed record, since a busy inode has a new version each time. An expired lease renews the rest of its usual path at once, so a walk of depth 8 waits for one
round trip instead of nine. A mount renews early only for keys that it uses without a pause of 0.2 s.
