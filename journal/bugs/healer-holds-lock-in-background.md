# Clients waited for a lock that a server held at background priority

**Found by** a model-run trace of `rename-race full`, whose slowest calls polled with `Read` for 400 to 620 ms beside one `Lock`.
A build that logged each long hold showed servers holding the round locks of directories' inodes for up to 648 ms.

**Cause.** A priority inversion. With one replica down or behind, a reader must repair a directory's inode whose summary was written only partly, and queues in its FIFO lock.
The summary's writer held that lock while its own task waited in the repair queue, and its prepare and its rewrite in the peers' cleanup queue, behind the deletions of orphans.

**Fix.** A round runs in the foreground from its lock request on. A server answers a healer's prepare under a lock in the foreground, and likewise the rewrite of an inode without blobs.
Uncontended rounds are still paced by their prepare. A first version put every accept but a deletion in the foreground, and failed three tests of repair and of a full log.

**Test.** `BackgroundBacklogDelaysNoRoundOfAHealerThatHoldsTheLock` held the lock for 1,293 ms before, and allows 50 ms.
In a run of the scenario with the first version, none of the twelve slowest calls polled. That run, at a load average of 100, still had a call of 724 ms that waited twice in `Lock`, and host stalls of 319 ms.

**Cost.** Those rounds compete with clients' requests.
