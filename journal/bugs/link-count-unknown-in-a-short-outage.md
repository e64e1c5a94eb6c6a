# A directory's link count was 1 around a short outage

- **Found by** the promise check `run-month small`, once, at a load average of 90.
- **Symptom.** A `stat` of 17 ms gave the link count 1, three seconds after a reboot beside a dead disk.
- **Cause**, inferred from that duration. The shard's count was unknown, which [the rule on contradicted counts](link-count-ignores-lagging-replica.md) has made more frequent. `stat` gave up after 10 ms
  if any set of the directory had no quorum, even one whose count it knew.
- **Fix.** It needs only the sets of unknown shards, and waits for them through the first 5 s of an outage.
- **Test.** `LinkCountTest.StatCountsAShardAfterAShortOutage`.
- **Left.** In a longer outage the count is still 1, which was [fixed later](link-count-unknown-in-a-long-outage.md). An error or a longer wait would stop every path through the directory, also to healthy sets,
  because the kernel asks for the same attributes to check a search permission.
- **Cost.** Such a path can wait up to 5 s.
