# One flipped bit in the log or MANIFEST stopped a set beside a dead disk

**Found by** an independent model-run test (last-copies-set-aside.md). Server 2 had missed ten frames, the disk of server 1 was lost, and server 0 declared its store unusable.

**Cause.** The checksums only detected such damage. The parity was used only for zeros above the watermark.

**Fix.** Replay tries the parity on each sector of a damaged header or of damaged records, and takes the result if all checksums of the batch match. An empty batch has no parity,
so the header's checksum corrects one bit. The CRC of a MANIFEST record corrects one bit as RocksDB reads the file.

**Tests.** `test_flipped_bit_in_the_log_or_manifest_beside_a_dead_disk`, `RotInOneSectorOfHeaderOrRecordsIsCorrected`. Three tests that expect a corrupt store now damage two sectors.

**What remains.** For larger damage, see damaged-manifest-stops-set.md.

**Cost.** After a correction of the log the server starts as after a power cut. The MANIFEST is read into memory and checksummed twice. The time was not measured.
