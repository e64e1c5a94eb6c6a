# Telling rot from a torn write

**Problem.** Recovery discarded any damaged last batch as a torn write. If the batch had been acknowledged and the third replica
had missed it, the server voted without the change. Waiting for the peers to agree (protocol-review.md) covers that only while both
vote. An idle log already ended with an empty batch after 100 ms, but a server under load is never idle, and SIGTERM was a crash,
so every daily reboot left an exposed batch. Three scripted tests read stale bytes with the other holder down.

**Options.** The first four were rejected on paper.

1. *Seal sooner, or after every batch.* A second sync for each isolated change, which the next change queues behind.
2. *A commit marker in another file.* The same sync, and the window only shrinks.
3. *Wait for both peers after any discarded tail.* A power cut on all plus one dead server stops the set.
4. *Use the log position that the peers remember.* It lags by a digest interval, which is longer than the window.
5. **Chosen: classify the damage.** The log is written over zeros and a sector is atomic, so a torn write leaves a whole sector of
   zeros inside the range whose checksum fails. Any other damage is rot, and is treated as in every earlier batch: a bad blob is
   lost alone, and a bad header or record makes the server rebuild.
6. **Also chosen: seal the log on SIGTERM,** after the last reply. That covers even a zeroed sector, for every planned restart.

Neither adds a write or a computation to a batch, and no field changes.

**What the classification needs.**

- Recovery zeroes the rest of a torn batch, and syncs that before it seals the log. Otherwise the next recovery finds the
  remains where it expects a header, and takes them for rot.
- Padding is `0xFF`. Values often end in zeros, and with zero padding the last sector of the records could look unwritten.
- Blobs are judged by the chunk, so that zeros elsewhere in a file do not hide rot.

**The price.** A device that leaves garbage in a sector at a power cut now causes a rebuild. If two servers of a set do so at once,
the set needs `server recover`, which discards a corrupt last batch so that it works even if all three do.

**What remains.** After a crash, damage that zeroes a whole sector of the last batch, or hits a chunk or records that hold such a
sector anyway, still looks torn. The peers' agreement covers it as before. restart-wait.md narrows that to power cuts.

**A failed sync of the zeros** (seed 90385349). Recovery zeroed a torn batch, that sync failed, and the next recovery read the zeros from
the cache. The disk kept the remains, so a later torn write at that offset looked like corruption, and the server rebuilt without need.
Recovery now writes the remains back after a failed sync, so that the next one finds them. A crash between those two steps still costs
that rebuild.
