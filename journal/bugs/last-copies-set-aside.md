# One flipped bit made a server abandon the last copies of files

**Found by** a model-run review (disk-damage.md), and shown by an independent model-run test. While both peers still copied blobs, server 0 set its store aside for a flipped bit in its superblock, and
16 to 18 of 20 reads gave EIO. Beside a dead disk, the same bit stopped the set.

**Cause.** Nothing read a store that was set aside.

**Fix.** While no peer has every blob, the server scans the old segments and takes the blobs that its audits lack. It needs neither superblock nor index, because each chunk's checksum is seeded with the blob's key.
The superblock's checksum also corrects one flipped bit.

**A mistake on the way.** The first version deleted the old store once the age of the missing blobs was below the time since the vote. A rebuild queues its files after the vote, so it deleted the last copies at once.
The simulated test passed, and the original script showed it. The deletion now needs an empty audit table or a blob barrier.

**Tests.** `LastCopiesAreTakenFromTheStoreThatWasSetAside`, `AnyFlippedBitOfTheSuperblockIsCorrected`, `test_flipped_bit_in_the_superblock_beside_a_dead_disk`.

**What remains.** The *records* of a store with a damaged log are not used, so beside a dead disk such damage stops the set (damaged-manifest-stops-set.md).
For one flipped bit, see flipped-bit-stops-set.md.
For a disk that is over half full, see import-waits-for-space.md.

**Cost.** One read of the old store, only while no peer is complete.
