# A far slower server does not catch up

**Found by** the simulator's overload tests. A test made one server 100 times slower than its saturated peers, and restarted it.
Such a server is now replaced instead: see `slow-servers.md`.

**Attempt, failed.** Each cell is one simulated run: the keys that a peer owed it about two minutes after the restart.

| slower by | unchanged | A | A and B |
|---|---|---|---|
| 1 | healed | healed | healed |
| 3 | 2,421 | 2,371 | healed |
| 10 | 17,242 | 17,792 | 17,594 |
| 30 | 21,176 | 22,009 | 22,214 |
| 100 | 21,627 | 23,735 | 24,202 |
| 100, with the load ending at the restart | 2,667 | 2,708 | 2,720 |

- A: a failed exchange of open files pauses 25 times as long, and a hello has 30 times its timeout.
- B: a server refuses the accepts of clients, before any other work, while it starts or catches up.

Neither was kept. A gains nothing. B helps only at a factor of 3, and takes the quorum from a set that loses a peer during the catch-up.

**What the last row shows.** At the test's costs, the server does not heal in two minutes even without a load. It handles about four requests a second,
while the idle cluster sends about 25 pings and 10 hellos, status requests and lists of open files a second to its three servers. A fix needs all of those to slow down for such a server,
and then clients that spare it the third copies. If the changes still arrive faster than it can install them, only slowing the writers helps, which the limit of 200 ms on delays by repair restricts.
