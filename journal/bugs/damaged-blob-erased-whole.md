# One bad block erased a whole MiB

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** Beside a dead disk, one bad block in the same write on each other disk lost all of it, although each byte was intact on one disk.

**Cause.** Only a blob that can grow got [gaps](../gaps-in-blobs.md). Any other was erased at its first bad chunk.

**Fix.** Damage costs only its own chunks of 16 KiB, in every blob. Heal, `fsck` and the import from a store that was set aside join the ranges of all blobs.
The copy in disk order leaves out a divided blob that cannot grow, because its listing has no id for a part, and the audit copies it instead.

**Limit.** Release 0.3.0 would list such a part and have its reply refused, so the store erases these blobs whole until feature level 1 is usable.

**Test.** `intact_chunks_are_erased_with_damaged_blob.py`. **Cost.** The intact chunks are written again.
