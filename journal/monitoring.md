# One monitor process instead of an HTTP port in each server

**Problem.** Operators need metrics and a page for 240 servers, at no cost to the request path.

**Options.** The configuration first had a `metrics_address` for each server. That needs 240 scrape targets, HTTP threads in
each server and a lock or copy around its counters. The useful figures, such as what a dead server is owed and how much data
has one copy, also need the statuses of a whole set. `mendfs monitor` polls the existing status request instead, and its HTTP
threads serve only prepared strings. The setting was removed. The price is one more process, which has its own alert rule.

**Latency.** A request costs two clock reads and one bit scan, into buckets that double. The quantiles are therefore only
right within a factor of two, and they omit the time in the socket's queue.

**When is a voting server behind?** The pending marks are never zero under load, so "backlog above zero" would always say
degraded, and "all three vote" would say healthy during the hours in which a new disk copies data. `status` compares the
backlog with three seconds of that server's writes. That is a heuristic, so `server check-stop` does not use it: it runs the
heal barrier on the affected sets.

**Bytes owed.** The servers' counters hold whole file sizes, which are upper bounds but stand still while one large file
heals. The progress bar and the remaining time use the difference in stored bytes between a server and its fullest peer.
