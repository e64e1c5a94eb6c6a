# `server adopt` refused a copy with a damaged index block

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The rescue copy of a failing disk could not restore the quorum, although the original would have been salvaged.

**Cause.** Only the server salvaged an index, and it does not salvage a copy.

**Fix.** `server adopt` salvages the index and tries again. As for the original, that fails if the block held the only copy of the replica's metadata.

**Test.** `test_adopt_salvages_a_copy_with_a_damaged_index`. **Cost.** None.
