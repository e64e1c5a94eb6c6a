# One monitor process instead of an HTTP port in each server

**Problem.** Operators need metrics and a page for 240 servers, at no cost to the request path.

**Options.** The configuration first had a `metrics_address` for each server. That needs 240 scrape targets, HTTP threads in
each server and a lock or copy around its counters. The useful figures, such as what a dead server is owed and how much data
has one copy, also need the statuses of a whole set. `mendfs monitor` polls the existing status request instead, and its HTTP
thread serves only prepared strings. The setting was removed. The price is one more process, which has its own alert rule.

**Latency.** A request costs two clock reads and one bit scan, into buckets that double. The quantiles are therefore only
right within a factor of two, and they omit the time in the socket's queue.

**The HTTP library.** cpp-httplib 0.11.4 took 190 MiB for a request line of 64 MiB, and eight idle connections occupied all its threads.
It has no setting for either. Boost.Beast has a header limit and timeouts, and serves all connections on one thread: the same line
now ends with a reset and no measurable growth.

[health-evidence.md](health-evidence.md) says when a server counts as healthy.

**Bytes owed.** The servers' counters hold whole file sizes, which are upper bounds but stand still while one large file
heals. The progress bar and the remaining time use the difference in stored bytes between a server and its fullest peer.
