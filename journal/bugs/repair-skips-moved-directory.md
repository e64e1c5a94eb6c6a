# `repair` left duplicate names in a directory that a client moved

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `repair` succeeded and ended the postponement. Removing a remaining duplicate then deleted the file under its final name.

**Cause.** Only the tree walk found duplicates, and a move can hide a directory from it.

**Fix.** The key scans, which a directory's move does not affect, also remove the duplicate names of files and the names of lost inodes. They print a key instead of a path.

**Test.** `RepairRemovesARevivedNameInADirectoryThatMovesDuringTheWalk`. **Cost.** One more walk after such a change.

**Not covered.** The shards, the parent, the link count and a second name of the skipped directory itself need another `repair`.
