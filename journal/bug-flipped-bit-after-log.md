# One flipped bit outside the log's batches made a store unusable

**Found by** an independent model-run test of bug-flipped-bit-stops-set.md, with bits after the end of the log, in `CURRENT`, and in the metadata of a table file.

**Cause.** Replay took a sector that is not all zeros for a corrupt header. The salvage needs an index that opens.

**Fix.** A sector with one set bit ends the log too. No header has so few, and the watermark and later batches are checked as before.

**Test.** `FlippedBitAfterTheEndOfTheLogIsHarmless`.

**What remains.** The two cases in the index (`test_flipped_bit_in_table_metadata_beside_a_dead_disk`). No fix was tried.

**Cost.** That start is like one after a power cut.
