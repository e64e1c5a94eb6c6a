# What a silent client keeps

## The problem

A client polled each open file every 2.5 s, and rewrote it if it was an orphan. Servers deleted an orphan after 10 s without a change, and evicted a lock
after 10 s without a renewal. Both timers restarted when fewer than two servers answered.

- A learner and a server with a hung disk answer. Beside a rebooting peer, a stall of 12 s lost 66 to 71 of 100 open files and 99 of 100 locks.
- 200,000 open files cost each server 40% of a core, and 80 to 90% when unlinked. In one run 25,638 expired without a fault.
- A freeze of 15 s lost an open frame.
- While only the servers could not reach each other, a dead mount's lock stayed.

## The clock

Asking whether a peer *votes* fixes the learner, but the answer may be stale, and each timer would repeat the rule. `QuorumClock` advances only over an exchange
in which this replica and a voting peer both made their logs durable. It pauses instead of restarting, so frequent short outages do not stop deletions. The first 2 s after
an outage do not count; otherwise a series of short quorums, each of which a client may miss, adds up to a timeout.

## Open files

| option | verdict |
|---|---|
| A longer lifetime for all orphans | Five minutes of replaced frames at 50,000 a second, and the polls remain. |
| A holder in the inode | A durable write of the inode for each open and close. |
| A register for each client and set | Heal would copy it for free, but 4,000 heartbeats need Paxos rounds, and the collector a quorum read of all of them. |
| Servers note which files a connection has read | No message at all, but nothing tells a closed file from a frozen client. |
| Each replica stores each client's list | Chosen. |

A list has 64 buckets with versions that only the client raises, so any order of reports and copies converges. The exchange that drives the clock also
copies the peer's newer buckets. A replica therefore deletes an orphan only after it has merged a quorum's lists, without a query for each file.

The first design reported every file after a delay. A mount that is frozen right after `open` then loses the file, so an existing file is reported at once, without a wait.
That costs three small requests for an open and three for its close, in batches above 100 a second. A new file is reported only after half a second, so a publish sends nothing.

Open orphans leave the table that the collector sweeps. With 200,000 rows in it, each sweep would read all of them.

**Wrong guess.** Replicas expired a client at the same silence up to which they copied it from a peer. A reported silence lags by one exchange, so three replicas
kept restoring a dead client from each other, in 7 of 3,000 seeds. They now keep it for four exchanges longer than they copy it.

## Locks

[file-locks.md](file-locks.md) rejected eviction by waiters, because a single `flock -n` has watched nothing. Servers still measure the silence, and the contender asks them and evicts.
If the servers reach no peer, they cannot tell a partition among themselves from an outage. Two servers that both could write prove nothing either: both may have been cut off from
everybody. The contender then collects the evidence with its own writes, so even a non-blocking request takes 10 s in that state.

## Detection

The simulator first passed with the clock running through outages: clients returned together with the servers, and won the race. A fault that
returns the servers first finds the rule's removal in about one of 500 seeds.
