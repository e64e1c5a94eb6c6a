# Quotas counted holes, and missed unnamed files

**Found by** independent model-run tests of projects, of a studio's work and of recorded calls.

Invariant: the usage is the allocated bytes of the files that have, or are about to get, a name in the project.

| symptom | cause | fix | cost |
|---|---|---|---|
| A punched file counted in full, for good. | The usage and `st_blocks` had two formulas, and one subtracted no hole. | One formula. A hole in a file with pages starts a merge within 0.1 s. The counters of repair keep their upper bound, because they are stored. | A merge after a hole, in projects only. |
| Eight `put` commands stored 320 MiB under a limit of 50. | An unnamed file counted only for its own client. A check at the link would pass for all eight at once. | The inode has a flag until its first link, and counts. A failed `put` clears it. It needs feature level 1. | The file of a dead client counts until the servers delete it. |
| Appends to a removed log gave other files EDQUOT at 40% of the limit. | The bytes of the file that started a measurement were stored in the project's allowance. | Each charge compares its own uncounted bytes. | None. |
| An empty project stayed at its limit. | A file with names in two trees kept its label after its last name there was removed. | The walk records the project of each other name, and the unlink follows them. It needs feature level 1. | The walk updates the inode for each name of a file with several. |

A file that an earlier release has labeled has no record of its other names, and keeps its label. If a hard link is renamed within the tree during the walk, it can be recorded as outside;
`fsck` then asks for `--relabel` once the other names are gone.

**Tests.** The five scripts, and `CountsNoHoleOfASparseFile`, `CountsAnUnnamedFileOnlyWhileItIsBeingPublished` and `FileLeavesAProjectWithItsLastNameThere`.
