# One flipped bit outside the log's batches made a store unusable

**Found by** an independent model-run test of flipped-bit-stops-set.md, with bits after the end of the log, in `CURRENT`, and in the metadata of a table file.

**Cause.** Replay took a sector that is not all zeros for a corrupt header. The salvage needs an index that opens.

**Fix.** A sector with one set bit ends the log too. No header has so few, and the watermark and later batches are checked as before.
The content of `CURRENT` is ignored if the index has one MANIFEST.

**Tests.** `FlippedBitAfterTheEndOfTheLogIsHarmless`, `test_zeroed_manifest_block_or_log_sector_is_restored`.

**What remains.** The metadata of a table file (`test_flipped_bit_in_table_metadata_beside_a_dead_disk`). No fix was tried.

**Cost.** That start is like one after a power cut.
