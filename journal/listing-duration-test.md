# The test of a listing beside tombstones

`ListingIgnoresTheTombstonesOfAnOutage` compared the time of one listing of a healthy set with that of a degraded set, with a limit of twice. After unrelated changes
of the schedule it failed with 376 and 884 µs. The healthy listing takes one round. The degraded one takes two, because the last 197 of the 10,000 tombstones have not
been moved yet. The expected ratio was therefore the limit itself, and the network's random delays decided: totals of 20 listings gave 1.92 to 2.16.

The test now counts requests, with the same workload and the same factor. A third round, which about 1,000 more tombstones would cause, fails it in every schedule.
