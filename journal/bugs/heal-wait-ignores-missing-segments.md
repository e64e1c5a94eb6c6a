# `heal wait` returned while segment files were missing

**Found by** an independent model-run test of the storage layer.

**Symptom.** A server started without some of its segment files. `heal wait` returned when it had 205 MiB of segments for 312 MiB of data.

**Cause.** Only the compactor turns a missing segment into audits, and the barrier waited only for the audits that existed.

**Fix.** While a missing or damaged segment has live blobs, the server refuses the barrier for blobs, and reports that it is behind.

**Test.** `test_heal_wait_covers_missing_segment_files`. **Cost.** The wait includes the compactor's scan of the blob table, once for each such segment.
