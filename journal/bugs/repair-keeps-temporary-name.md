# `repair` removed a frame's published name

**Found by** an independent model-run test of the known bugs.

**Symptom.** After a recovery from a stale survivor, 16 to 45 of the 93 to 162 frames with two names kept only the temporary one.

**Cause.** `repair` kept the entry with the later wall time. When the servers settled the survivor's unfinished entry, they stamped it again for the directory's times, which made the old name the newer one.

**Fix.** A second stamp keeps the first one's logical clock in `Entry::link_clock`, and `repair` compares those clocks. Wrong wall clocks no longer matter either.
Keeping the name on the set that was not recovered would not do: both names can be on that set.

**Test.** `RolledBackSetTest.RepairKeepsTheFinalNameAlthoughTheRevivedOneIsStampedAgain`. **Cost.** One more tagged field, only in entries that were stamped twice.
