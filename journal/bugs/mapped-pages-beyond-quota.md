# Mapped pages beyond a quota blocked reads and renames for good

**Found by** an independent model-run test of a studio's programs.

**Symptom.** A program filled a mapping beyond the quota, got EDQUOT from `msync`, and exited. On that mount, reads of the file and renames of all its ancestors then gave EDQUOT.

**Cause.** The mount repeated the save for as long as the file had a name.

**Fix.** Once the file is neither open nor mapped, the mount discards the pages that the quota refuses, and logs that. As after a failed buffered write, the file cannot be renamed or linked there until it is written again, so it replaces no good one.
Saving the pages without a charge would let a mapping pass any quota.

**Test.** `studio/mapped_writer_at_the_quota_blocks_renames.py`. **Cost.** Stores that no `msync` has confirmed are no longer saved if the quota is raised after their program has exited.
