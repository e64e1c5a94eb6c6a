# A directory's link count was old after `opendir`

- **Found by** the random simulator, with seed 9748.
- **Symptom.** On an overloaded set with a server that was catching up, a `stat` after `opendir` gave the link count 2 in place of 5 or 6.
- **Cause.** The client's cached count was unknown. It then took the count of the inode's summary, although that was older than its read of the shard.
- **Fix.** Only a summary that is newer than that read serves. Otherwise the `stat` counts the entries.
- **Test.** `OvertakenChangeTest.UnknownCountIsNotTakenFromASummaryThatPrecedesAShardRead`. It was not seen on real processes.
- **Cost.** More scans of a shard while its replicas lag behind each other.
