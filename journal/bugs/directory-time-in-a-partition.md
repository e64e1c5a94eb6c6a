# `stat` returns a directory's old time during a partition (open)

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** The reader and the inode's set are cut off from a shard's set, and the writer is not. `stat` has the old mtime until the partition ends.

**Cause.** `GetAttributesAndParent` skips the shards that it cannot read.

**No fix has been built.** The reader cannot tell this partition from an outage of that set, in which the old time is right. So an error for the one is an error for the other:
with up to 64 shards for each directory, the outage of one set would fail the `stat`, `mkdir -p` and `realpath` of most directories. A narrower fix needs a lease: a shard's set accepts changes only while it can publish them,
or while a reader's own writers say that they reach it.

**Test.** The find's script, expected to fail.
