# `status` lags behind reboots and idle clients

**Found by** the month run of the promise check, and a model-run review.

**Members count as behind after a peer's reboot.** From the source, not from a run: a restarted server treats every deferred key as pending for both peers, and has no confirmation time for either until a
sweep has succeeded. `AssessBacklogAge` takes that unknown age for "behind", also for the two members that never stopped. The verdict errs on the safe side. Why the first confirmation takes over 3 s under load is
still unknown, and no test shows it apart from `run-month full --seed 39`. It was [fixed later](working-members-called-behind.md).

**Healthy beside a server that an idle client cannot reach.** A client probed one set a second, so with 80 sets its evidence was up to 80 s old ([health evidence](../health-evidence.md)).
A survey in every `status` would make each monitor poll cost a large probe from every client to every server. Instead, each client now also sends every server an empty probe each 5 s.
A path that drops only large packets still shows at the next large probe.

**Cost.** With 4,000 clients, each server answers 800 more empty probes a second (arithmetic).

**Test.** `LargeClusterHealthTest.IdleClientReportsAnUnreachableServer`, with 30 sets. It was not run on real processes.
