# Finding the clients that cause the load

## Problem

`status` had only totals per server, and a mount's counters need a login on each of 4,000 nodes. An administrator's trial could not name the host behind a load.

A client spreads its requests over all 240 servers. At 50,000 creates a second, a typical host sends each server about one request a second, so the data is a
matrix of 960,000 small counts.

## Options

| option | cost | why not, or why |
|---|---|---|
| Each client reports its own rates to one set | one request per client and interval | It changes what idle and busy clients send, misses commands that exit, and trusts the client that misbehaves. |
| Each server returns its 20 busiest hosts | 4,800 rows | Wrong: a host with an even load can lead the cluster and lead no server. `FindsAHostThatIsTheBusiestOnNoSingleServer` has such a case. |
| A threshold algorithm in three rounds | few rows if one host dominates | With an even load the threshold is near zero and it fetches everything. It also needs rates, and so timers, in the servers. |
| All counters with names | about 60 MB a sample (computed) | The names are the same on every server. |
| **All counters by a hash of the name, then the names of the leaders** | 24 bytes a row, 23 MB a sample (computed) | Exact, and the server keeps only sums. |

The counters belong to a host and outlive its connections. Counters per connection would miss a script that runs `mendfs put` in a loop, which is a likely culprit.
A server forgets the disconnected hosts once there are 10,000. Rates use each server's own uptime, so a slow reply does not distort them.

A request costs three additions and its reply one, through a pointer that the connection holds. There is no further message, lookup or allocation. That is far below
the noise of a publish benchmark, and was not timed.

## Measured

240 real servers on one machine, whose tables a temporary patch had filled with 4,000 hosts each. Real connections from 4,000 hosts were not used. The build had
`-O1`, and the load average was about 85 on 32 cores.

| command | wall time, with an interval of 2 s | CPU | memory |
|---|---|---|---|
| `top --count 3`, three runs | 2.85, 2.88, 2.71 s | 0.33 s | 75 MB |
| `top --count 1000 --json` | 3.14 s | 0.46 s | 83 MB |
| `monitor`, with all its polls | | 5.5% of a core | 83 MB |

## Details that were wrong at first

- `top` and the monitor would have led their own list, with 23 MB a sample. Status, ping and traffic requests are therefore not counted.
- The monitor's single poll loop could not also read the projects: that waits up to 20 s while a set is down, which is when the health must be current. Each part has its own task.
- Prometheus rejects a whole scrape for one label that is not UTF-8, and a project's path can be any bytes. Such a path is escaped.
- There is no metric for each host, because the leaders change and 4,000 hosts would be 16,000 series.
