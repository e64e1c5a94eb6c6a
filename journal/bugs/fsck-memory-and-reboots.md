# `fsck` needed memory for every file, and ended at a server's reboot

**Found by** a model-run review of the tools.

**Symptom.** About 50 bytes for each file, which is 77 GB for 1.5 billion. A server that was away for 5 s ended the check without a report.

**Fix.** The first pass adds each link to one of 4 million buckets by its entry, and subtracts it by its inode. Later passes keep only the files of the buckets that are not zero. Directories are still kept one by one.
A server that voted at the start may be away for 30 minutes, and the scan resumes at its key. `heal wait` still waits for a dead server, because it promises three copies.

**Tests.** `FsckTest.WaitsForAServerThatRebootsDuringTheScan`, `LinkBalanceTest`. On two sets with renamed files, the peak resident memory was 28, 30 and 33 MiB for 10,000, 100,000 and 300,000 files (one run each), or about 18 bytes for each file.
By calculation that growth ends at about 140 MiB for each of the two tables of buckets. A larger cluster was not measured. **Cost.** One more pass if the first finds anything.
