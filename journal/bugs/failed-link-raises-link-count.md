# A `link` that failed raised the link count

**Found by** an independent model-run test of recorded calls.

**Symptom.** In 36 of 40 races for a lock file, the loser's file showed 2 links, which open(2) tells a program to take for success.

**Cause.** The link's id is added to the inode together with its intent, and `stat` counted it before the commit.

**Fix.** Invariant: a link counts from its commit. A reader of the attributes follows the intent to its commit key, and the kernel does not cache such an inode.

**Tests.** The script, and `FailingLinkNeverCounts`. **Cost.** During a link, a `stat` takes up to two more reads, and needs the set of the new name.
