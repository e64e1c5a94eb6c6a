# A directory's times come from chosen stamps

This replaces the weights, the undecided states and the link count of [directory-times.md](directory-times.md). The summary still lives in the inode.

## Problem

The times were a hash of each shard's eight highest stamps, chosen or not. Directed tests showed four wrong answers:

- They moved by up to 66 µs when two replicas came to agree.
- They missed a change that eight others had overtaken (10 of 10 attempts).
- They missed the changes from the first 3 s in which no two servers of a set reached each other.
- The link count lacked a `mkdir` that one replica had just missed.

## The link count

It is 1, as on btrfs, and 0 after the removal. That deleted the counting on replicas, the recount by scans, the choice of a current replica, and the reading of
`/proc/PID/stack`. On a mount with a tree of 317 entries, GNU find (four expressions), `du`, `rsync -a` with a checksum comparison, and Samba (recursive get, put, rename and delete
with smbclient) gave the same results as on the source tree. pjdfstest's `rename/24.t` checks the count, and exempts only btrfs.

## Options for the times

Only the last was built. The others fell to a counterexample or to their cost.

| design | fault |
|---|---|
| Eight stamps, a fingerprint of the names, and a decision of every pending key when two replies differ | The changing client's `stat` must decide too, and a mount cannot tell a `stat` from a path walk. In a catch-up the list of pending keys has no bound. |
| A sum over all present names | The source of a rename leaves it 20 ms after the commit, so each publish moves the times twice. |
| A count of changes in each entry, summed | Replicas drop tombstones at different times, and a learner's copy is not atomic, so the sums drift for ever. |
| The highest stamp alone | A stamps 9, B stamps 10 and commits, a reader lists, A commits: the time stays. |
| The highest stamp, and a second stamp whenever a replica has a higher one | Most creates in a busy shard gain a round. It is also unsound: both acknowledging replicas may lack the higher one. |
| **The highest chosen stamp, and a second stamp if a reader may have missed the change** | See below. |

A hidden change is harmless unless someone has seen the later time and then the older names: otherwise the change is linearized before the later one. That reader asked two replicas
that lacked the change, and one of them acknowledges it afterwards. So the reader leaves the stamp that it has seen on both, and the writer gets it with the reply. Earlier attempts
looked for this evidence in the replies about the *times*, where the quorums need not intersect in the right order.

- The evidence is a fixed table of 16,384 clocks in memory. A restart counts as an observation of everything before it.
- A lease is an observation until its release, which carries the holder's stamp, or until its expiry.
- Only the highest stamp matters, so only that one needs a decision, by one read of its entry. The row keeps four, with their names, in case the highest are not chosen.
- A shard's stamp only rises. Publications need no order, and replicas need not converge on one list. Read clocks, fingerprints and the adoption of lists are gone.
- A stamp that is lower than that of a change which had *returned* before needs a logical clock that is behind. The writer then sees its clock jump, and checks. A skew below about
  one round trip escapes that, but only for a program that reads no name between the two changes.

## If the servers cannot publish

| design | fault |
|---|---|
| The changing client pings one replica after 0.75 s, and stores its stamp if two report that they reach no peer. | Built first, and removed. A client that died or exited published nothing, and links that failed during a publication were not reported. It also missed a failure of the links of the *inode's* set. |
| The isolated server tells the inode's set. | It may reach no server at all. Only silence can carry that message. |
| Each `stat` pings the sets of the shards. | 4,000 mounts with 64 shards would send 256,000 pings a second, and a path walk would wait for any frozen server. |
| Every server reports to every other twice a second. | 480 messages a second on each of 240 servers, also in an idle cluster. |
| **The inode's replicas poll the sets of the directories that are being read, and the reader asks the late ones.** | Below. |

A replica knows, for each destination set, the start of its latest pass that has published everything. A pass does not count for a set if it has skipped a shard, a send has not succeeded, or the source of a rename has been
unsettled for 6 s. An acknowledged change is on one of any two replicas, so the earlier time of two replies covers the set. If that is more than 1 s old, replies to reads of the directory's inode list the set.
The list is part of the leased snapshot, so the lag stays within 1 s and one lease, whatever the cause of the delay. Overload extends the 1 s like other timeouts.

One reply that omits a set suffices. That replica may hold an older value than its confirmation, so it keeps listing the set for 50 ms, and a read that took longer believes every list.

- A replica with directory reads sends each set of their shards two small requests every 0.5 s: at most 320 a second with 80 sets, by calculation. An idle one sends none.
- The first `stat` on a set that has had no directory read for a minute reads the shards, in one round.
- The inode's replicas cannot tell an outage from this fault. During one, each client tries that set's shards once a second for each directory in use, which takes 10 ms once it knows of the outage.
  A set that the reader cannot reach is skipped, because every path walk on a mount would otherwise fail.
- The result of a `chmod` or `chown` omitted the late sets too. The library now reads the inode and those shards first, which costs a round trip without a lease. A mount needs neither: it gives the reply to `SETATTR` the timeout 0, so `stat` asks again.

## Wrong guesses

- **Every read of a shard is an observation.** The writer's own check then made the next writers check. With the servers' publications as observations, and a check after each accept above 0.5 s,
  contended directory moves on very slow servers timed out, and an overloaded set fell to 93 publishes a second where its test demands 100. Both pass now that only `opendir` and `utimens` count.
- **A release of a lease carries all the evidence.** Four cases of the existing tests read the times on another client than the holder. An accept that has waited for a lease now counts as observed.
- **A missing stamp means that the servers cannot publish.** When orphan deletion saturated a set, 200 clients made 443 updates of one inode in 10 s, and a create took 844 ms. That client-side
  check then also needed the replicas' reports that their publications got no answer.
- **A read of the inode after each change is cheap.** In `latency_simulator slow_servers kill`, seeds 1 and 2, the slowest call took 7,573 and 663 ms with up to six such checks, 148 and 159 ms with one,
  171 and 99 ms with a ping instead, and 91 and 78 ms with none.
- **The publisher's read may be optional.** Its session had once seen no quorum and never probed again, so the mark stayed (1 of 1,500 seeds).

## Cost

- 640 concurrent creates in one shard, without a reader, make no further request.
- `opendir` during a catch-up of 3,000 changes beside a dead peer took 0.2 ms in most of 30 simulated calls, 42 ms once, and at most 157 ms. The two slow calls were not traced.
- A server cannot know whether a dead client's change was observed. It stamps it again if any later change is in the shard, where it needed eight before. The times can then move once more, within 10 s.
