# One client exceeded a quota while servers restarted

**Found by** a mount that [filled quotas of 2 MB](../verification-runs.md#a-quota-after-a-restart) with files of 100 kB, while one server of each set was killed for 3 s. Up to 34 files fit, instead of 21.

**Causes.** A client that has used its allowance replaces it with the limit minus the measured usage. Two kinds of measurement were too low. Each has a simulated test, in `QuotaFaultTest`.

| cause | test | files admitted before the fix |
|---|---|---|
| The counts came from a replica that could lag by 1 s, or by 5 s, and so lacked the client's own acknowledged writes. | `LaggingReplicaDoesNotRaiseTheAllowance` | 16 instead of 8 |
| A set that had a quorum, but no current counts within 1 s, counted as empty. | `SetWithoutCurrentCountsDoesNotCountAsEmpty` | 84 instead of 4 |

Which of them the mount met was not traced.

**Fix.** A measurement has two steps, and needs no new message.

1. The latest version of an inode is on one of any two replicas, so the sum of two replies is an upper bound. If that leaves some of each limit, the remainder is the allowance. This waits for no repair, and suffices below half of the limit.
2. Otherwise the client repeats its request until a peer reports that a replica has held all of its records since the step began. It takes the counts from that replica's *next* reply, because the concurrent one may precede the repair.
   Only these counts can refuse a call. If a set with a quorum has none within 20 s, the call fails with `EBUSY`.

A set counts as empty only while it has no quorum. Files that are created during a measurement for bytes, and the reverse, are subtracted from its result, because it can now take longer.

| option that was rejected, without a trial | why |
|---|---|
| The largest count of the replies | Each replica may lack different writes. |
| Subtracting the client's charges of the last seconds | It cannot subtract removals, so a client that replaces one frame quickly would wait in a healthy cluster. |
| Only step 2 | A project far below its limit would wait for repairs. |

**Cost.** Step 2 waits for the exchange of digests if the set has other writes. One run of each build, of 150 fills with kills, built with `-O1` on a busy machine:

| build | fills above 21 files | admitted file: median, longest | first refusal: median, longest |
|---|---|---|---|
| before | 9 | 9 ms, 61 ms | 8 ms, 55 ms |
| after | 0 | 10 ms, 647 ms | 368 ms, 697 ms |

No fill of either run ended before its limit. Seven more runs after the fix had no fill above 21 files: five with kills, one with a growth and a drain, and one with both.

**What failed.** The first tests restarted servers while the links between them were blocked. Such a server never votes, so the tests now drop the client's requests to one replica instead.
