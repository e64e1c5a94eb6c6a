# Clients follow slots by redirects, and sets fill together

**Problem.** A client computed a key's set as `slot % set_count`, and about 60 call sites kept that set across suspensions. Once slots move, any of them can hold a set that no longer serves its key.
Clients must need no new file and no remount, and a grown cluster must publish as cheaply as a new one.

All figures are from the simulator at production timing with 100 µs per message, one run each: `unit_tests --gtest_filter='*Routing*:*ClosedSlot*:SilentSet*:FilePlacement*'`, with the values printed.

## Learning the map

| option | result |
|---|---|
| Fetch the whole map whenever a reply shows a higher version | Rejected by arithmetic. It has up to 160 KiB, and a rebalance changes it many times a second for 4,000 clients. |
| Only redirects | Each client pays one round for each moved slot, and never learns of a set that is switched off. An idle client would not move its open files. |
| Redirects, and a fetch of the changed ranges at most every 5 s | Built. The request has a digest for each of 64 ranges. A new layout is fetched at once, because a redirect may name its sets. |
| A copy of the map on the client's disk | Not built. The first call of a new client takes 0.7 to 1.6 ms with its redirect and its fetch. A client whose file names only removed sets needs a new file. |

The version is the sum of the move ids. It orders nothing: two maps with equal sums can differ, so the ranges have digests and no safety rule compares versions.

100 publishes took 1,400 reads and accepts before their slot moved, 1,409 directly after, and 1,400 from then on, without a fetch.

**An `owned` gate first gave no location.** A claim raises its move id, so (source, n) would tie with (destination, n). The gate now stores the id of the move that brought the slot.

**A silent set.** The search for members already asked other servers, and their reply headers reveal the map. But it asked other sets only after 2.5 s.

| first search | two stale clients in turn reach a file whose old set is switched off |
|---|---|
| two other sets, once all three channels fail | 1,036 ms: the third channel had not been tried at the first search, and the second follows after 0.5 s |
| two other sets, over existing connections if there are any | 5 ms |

New connections would have sent every client's handshake to the same six healthy servers in each outage.

## What a redirect must keep

| state | treatment | without it |
|---|---|---|
| An accept with an unknown outcome | The round keeps it, and the copied authors decide it. | An append is applied twice (`RedirectKeepsAttempt`). |
| The report of an open file | It goes to the new set before it leaves the old one. | An open file is deleted (`ReportFollowsSlot`). |
| A ballot | It is dropped. | We expected a lost update and named a rule for it, but found no schedule. The destination refuses ballots up to the clock of the handover, and a witness has seen each promise of a quorum. |
| The stamps in the shard cache | They stay, against the plan. | They are those of chosen changes, so dropping them could only move a directory's times back. |
| The epoch in a creation's ballot | The creation names its set. | A stale client stores the epoch of the old set, and every lookup waits for the new set to reach it. |

**Reports.** The plan kept the orphans of a moved slot for 6 minutes. The release now waits only until the old set has no report in the slot: 30 s for an idle library client, one heartbeat.
That needs a report at the old set *after* the move not to count. The first idea was to discard a reply whose map version is higher than the client's, which fails for equal sums.
The reply lists the moved slots of its files instead. The markers for `ETXTBSY` are such reports, so their check asks the new set, the old one, and the new one again.

**A closed slot.** A random seed found that a committed move whose destination has no quorum failed calls after 20 s, whatever their `outage_timeout`, and blamed the healthy source.
A wait for the destination's quorum would miss a partition between the two sets. Excusing the retries would ignore signals. The slot is therefore an outage of its own in the prober:
calls fail after 5.5 s and name the slot, or return within 5 ms of the end of a 40 s partition. The server must give up before the client's round does, so it parks for 0.5 s instead of 2 s.

## Placing new files

A file stayed in its entry's slot until that set was full. A create commits before the size is known, so the file that filled a set failed, however empty the others were.
The test writes files of 128 KiB in four pieces.

| policy | sets of 16 and 48 MiB: the small one when the large one is half full | two equal sets and a directory of one shard: used shares at the first ENOSPC |
|---|---|---|
| leave only a full set | 100%, and two files have failed | 100% and 3% |
| leave a set that exceeds the mean by an eighth of the free share | 62%; the first ENOSPC comes at 100% and 99% | 99.8% and 99.7% |

The first row was measured by accident: the new policy ignored replies of epoch 0, which a new cluster has.

- A comparison with the *emptiest* set was rejected by reasoning. During a rebalance it would send all new files to the few slots of the added set, which is busy with imports. The mean is weighted by slots.
- A client that has not heard from other sets first tried one of them blindly. In a full cluster with one added set, that put a file on another full set, and its first write failed. It now pings them, eight at a time, from 90% on.
- With other seeds the same test still failed in 2 of 40 runs: a set at 99% counted as emptier than the mean, which one slot of an empty set hardly lowers. From 95% on the limit therefore follows the emptiest set.
- New files can use an added set only from its first slot on.
