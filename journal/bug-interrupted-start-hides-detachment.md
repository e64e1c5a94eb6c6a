# An interrupted start hid that the disk had been detached

**Found by** an independent model-run test of bug-lost-writes-beside-lagging-peer.md. The first start after the new mount was killed in its replay. The second one voted without an acknowledged append.

**Cause.** The first start read the watermark into the page cache, and stored the detachment only after the replay.

**Fix.** `Watermark::Load` stores it before the replay.

**Test.** `DetachmentOutlastsAFailedReplay` fails without the fix.

**What remains.** A kill between the read of the watermark and the write that follows it still hides the detachment. The original script aims at that moment, and failed 2 of 3 runs.

**Cost.** One more sync in the start after a detachment.
