# Writes beside a full member and a rebuild had one copy

**Found by** the promise check (undecided-change-on-full-disk.md). Another program filled the disk of server 0, server 1 was lost during appends, and only server 2 stored them. After server 1 had been rebuilt and voted, a failure of server 2 made the files unreadable.

**Cause.** The rebuild needs those values decided, so the full replica stores them without their blobs. The learner voted before it had copied any blob.

**Fix.** Before it votes, a learner asks each peer without space for repair which files it lacks, and copies their latest writes.

**Test.** `AppendsBesideAFullMemberHaveTwoCopiesOnceARebuiltMemberVotes`. On real processes, one run each, 3 of 8 files gave EIO without the fix and none with it.

**Cost.** The vote comes later by those copies. No further one starts after 20 s, because a full peer with a long backlog would keep the set without its third voter.
The rest is copied first after the vote, like every file with one copy, and until then the set has not healed.
