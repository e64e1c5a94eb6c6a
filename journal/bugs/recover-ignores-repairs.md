# `server recover` refused a store that a start would have repaired

**Found by** an independent model-run test (a torn MANIFEST) and by reading (a zeroed sector of the log).

**Cause.** The command first opens the store without changing it. That pass did not truncate the MANIFEST, and discarded the block that the parity had restored before it read it again.

**Fix.** The MANIFEST is repaired in memory for every open. The read-only volume keeps the overwrites of recovery in memory, and its reads show them.

**Tests.** `test_recover_accepts_a_manifest_with_an_unwritten_tail`, `test_recover_restores_a_zeroed_log_sector`.

**Cost.** None in format or availability.
