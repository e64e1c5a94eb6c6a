# An interrupted start hid that the disk had been detached

**Found by** an independent model-run test of lost-writes-beside-lagging-peer.md. The first start after the new mount was killed in its replay. The second one voted without an acknowledged append.

**Cause.** The first start read the watermark into the page cache, and stored the detachment only after the replay.

**Fix.** `Watermark::Load` stores it before the replay, and an uncached watermark is read with `O_DIRECT`, so the page enters the cache only with the stored detachment.

**Tests.** `DetachmentOutlastsAFailedReplay` and `ReadOfTheWatermarkDoesNotCacheIt`; each fails without its half of the fix. The original script passed 5 of 5 runs.

**An attempt that failed.** With the earlier write alone, the script failed 2 of 3 runs, because it kills the server as soon as the page is cached.

**Cost.** One more sync in the start after a detachment.
