# Which server counts as a voter

## The problem

A server whose disk blocked all writes kept answering pings, hellos and status requests. Everything that asked "is it there?" took
that for "can it vote?". With two mounts publishing onto one name beside two healthy servers (ext4 on a loop image whose backing file
system was frozen), each mount made 0.9 publishes/s, and the slowest took 4.1 s. A frozen server cost 0.04 s. After two answers that did not
decide a round, a client waited out the round timeout of 2 s for the third, because it answered pings. With a peer down too, writes blocked
for 20 s instead of failing.

## Options

| option | verdict |
|---|---|
| The server withholds all replies while a sync is overdue, and so looks frozen | Not built. The threshold must be about 10 ms, and on disks that always take longer every read would wait for a sync. |
| The server refuses requests after 10 to 30 ms | Not built. A hiccup on all three disks becomes an outage, and a merely busy third replica drops accepts that heal must then copy. |
| The server compares itself with its peers | Not built. Their figures are a second old, and a hello waits for the very disk that hangs. |
| Two levels: a hint that clients compare, and a refusal after 2 s | Chosen. |

Every reply carries the age of the pending sync, or a recent peak. A client stops waiting for a replica whose figure exceeds its hedge delay and four
times that of both others, as long as those answer. The replica still gets and stores everything. After 2 s no round can use it anyway, so it
stops voting, and that one state serves clients, peers and `status`. An idle server appends an empty batch every second. A write to a table
would have been simpler, but the store would never have counted as idle, and its compaction and scrub depend on that.

## Figures

Simulator, four racers, a lone publisher and a listing; the longest call of each victim:

| fault | threshold of 20 ms | threshold of one hedge delay |
|---|---|---|
| frozen server | 31 ms | 31 ms |
| hung disk, or stalls of 1.5 s | 42 ms | under 40 ms |

Real processes on a loaded machine, the workload above: 160 publishes/s and 0.06 s at worst with a hung disk, and 94 publishes/s and 0.12 s with stalls of 1.5 s.
With a dead peer a write fails after 7.2 s.

## Wrong guesses

- A fixed threshold of 10 ms, and a peak with a half-life of 250 ms, made replicas of a uniformly slow set look like outliers in turn. Each change moved the FIFO queue, and
  directory moves on a network of 25 ms took up to 27 s instead of 18 s, or failed with EBUSY. The threshold is now the set's hedge delay, the half-life is
  a second, and only the outlier's own report expires.
- The test of 20 clients that create and remove one directory beside a frozen server failed after this change, and the hint was suspected. Without it, 12 of 16
  seeds failed too. Waits in the next replica's lock raised the hedge delay, so the frozen replica looked responsive again, and a client lost its position.
  A replica now stays unresponsive until it answers: 2 of 16 seeds still exceed 200 ms.
- Hedging seemed to cover a disk that hangs only on reads. It bounds each read at 60 ms, but a third of all reads paid that for as long as the hang lasted.
  Reads without progress for 100 ms now count in the hint. They do not end the vote, since the disk still persists.
