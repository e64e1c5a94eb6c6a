# Beside a partition between two servers, path walks scanned a whole directory

- **Found by** an independent model-run test of the core.
- **Symptom.** With 400,000 files in a directory, the median `mkdir` took 1.7 s and the median publish 3.0 s.
- **Cause.** Each of the two servers reports the other as lagging, so the count on which they agree is unknown. The read of the shard stopped at their agreement.
- **Fix.** It also asks the third replica, which shows that one of them is current.
- **Test.** `LinkCountTest.StatScansNoShardWhileTwoServersArePartitioned`.
- **Cost.** One more request. The scan remains while no replica is known to be current.
