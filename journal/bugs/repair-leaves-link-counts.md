# Directories kept wrong link counts after `server recover` and `repair`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** About half of the directories reported 8 links instead of 4 or 6, permanently.

**Cause.** Servers publish a shard's summary only when it changes. Either the inode or the shard had returned to an older state.

**Fix.** `repair` compares each directory's summary with its shards, and replaces a state that is still the same and still wrong 3 s later. `fsck` does not compare summaries.

**Test.** `RolledBackSetTest.RepairCorrectsTheLinkCountsOfDirectories`. **Cost.** One read for each shard during `repair`.
