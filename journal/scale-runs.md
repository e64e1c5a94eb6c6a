# Earlier runs on many machines

[The manual](../docs/scale.md) has the current figures, and the commands.

## Herds of 4,020 mounts

This table is from commit `56cbbff` plus `4b96593`, with 4,020 mounts on 60 machines with 6 cores, and the servers on another 60.

| all 4,020 mounts at once | p50, slowest in ms | requests for each |
|---|---|---|
| open one new file with `O_CREAT` | 521, 1,127 | 22 |
| run one program | 559, 705 | 19 |
| take a shared lock on one file, and read it | 2,948, 3,235 | 54 |
| list one directory of 200 frames | 2,724, 4,263 | 331 |
| read the same 50 small files, each after two misses | 4,885, 7,151 | 705 |

## Publishing with 4,000 clients of the library

**Hardware.** 240 virtual machines with 4 cores. Each runs one server, and 238 also run a process with 17 sessions: 4,046 clients, each
with its own connections. A round trip takes at least 3 ms. **All traffic passes through user-space tunnels on the machines' own
cores**, which limit the closed loops below. The hosts were oversubscribed: half of the machines lost over 0.1 cores to other
guests, and 5 to 12 lost over one. The latencies are therefore not those of a real network.

**Method.** Default settings (64 shards), commit `ce38c15`, one run for each row. Frames have 4 KiB, and all clients share the
directories, which are chosen by Zipf's law. A session has 2 publishes in flight in a closed loop. In an open loop it has up to 4, latency
counts from the scheduled start, and 0.2% of the frames race for four names in each directory. Each run read back over 450,000 frames,
and **no call failed and no byte was wrong**. Windows of 8 to 27 s leave out the first 4 s. In each run 8 to 13 processes, mostly on the
slowest machines, did not report in time; their publishes and any errors are not counted.

| directories | load | publishes/s | p50, p99, max in ms | the same for clients on machines that lost at most 0.1 cores |
|---|---|---|---|---|
| 100 | closed loop | 61,700 | 113, 290, 8,505 | 102, 247, 4,210 |
| 1 | closed loop | 65,100 | 104, 293, 2,592 | 95, 260, 526 |
| 100 | 50,000 offered, healthy | 48,600 | 78, 1,964, 3,593 | 63, 258, 744 |
| 100 | the same run, through the faults | 48,400 | 75, 2,003, 5,447 | 63, 350, 1,906 |
| 100 | 61,500 offered, healthy | 58,400 | 127, 2,948, 6,195 | 103, 440, 1,209 |
| 100 | the same run, through the faults | 57,200 | 157, 6,509, 16,029 | 129, 2,833, 14,518 |

The faults are simultaneous: a server of the root's set is cut off and loses power for 12 to 16 s, and a server of another set loses its
disk. They voted again within 2 s and 6 s of their start, and `heal wait` passed after the last run. A server held at most 164 MiB.

**The promise of 200 ms was not met in any of these runs, and these machines cannot carry 100,000/s.** The slowest machines fall behind an
open loop, which sets the p99 of all clients. In the last row, one of the root's two remaining servers also lost two cores for 3 s;
the rate fell to 40% for a second, and the backlog lasted to the end.
In the first 2 s, while clients still connect and reserve file ids, p99 is 0.7 to 1.1 s.

### With separate client machines

These runs used commit `2a69d76`, servers on machines with 3 cores, and 4,000 clients on 200 further machines. Each 10 clients had 4
directories of their own, with 128 shards. Each row is one run, and covers 398 of the 400 client processes.

| servers | load | publishes/s | p50, p99, max in ms |
|---|---|---|---|
| 240 | 99,500 offered, healthy | 101,600 | 58, 1,580, 6,382 |
| 240 | the same run, one server reboots and one rebuilds | 99,500 | 53, 847, 6,074 |
| 1,002, on 334 machines | 149,600 offered | 135,800 | 1,375, 5,724, 8,762 |

800 clients wrote frames of 8 MiB to 240 servers at **19,600 MB/s** (p99 1.1 s).

### Throughput per core

The same 240 machines ran as 20 clusters of 12 servers and as one cluster, with 208 publishes/s offered and 17 clients for each server.

| servers | publishes per second of server CPU | reads and accepts for each publish | p50 in ms |
|---|---|---|---|
| 12 | 446 | 21.2 | 34 |
| 240 | 499 | 21.7 | 78 |

At this load the CPU time includes polling; in the closed loop, 240 servers reach 785. The run with 1,002 servers reached 658.

### Hot spots

A publish costs 15 accepts, 4 reads that prepare them, and the renewal of the leases on its path. A client renews all of a set's directories with
2 to 3 requests a second, whatever their number, its publish rate or the set's latency. **A set that holds a directory which all 4,000
clients use therefore gets about 10,000 more reads a second**, and every path depends on the root's set. At 50,000 publishes/s, that
set had 1.8 times the requests of the median set.

A mount's path walk reads no shard, because a directory's times come with the lease on its inode.

### Commands for the library

    # On each client machine. A closed loop has --clients 34 --raced-share 0, and no --rate.
    mendfs bench publish --config cluster.toml --sessions 17 --clients 68 --threads 1 --rate 210 --duration 40 \
      --root /shared --directories 100 --raced-share 0.002 --start-at UNIX_TIME --histograms --json > NAME.json
    # With all outputs on one machine:
    bench/scale/summarize.py *.samples *.json --window 4 13 --window 13 40
