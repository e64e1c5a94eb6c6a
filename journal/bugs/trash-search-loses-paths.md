# The search of the trash lost a project, crashed, or failed beside jobs

**Found by** an independent model-run test of projects.

| symptom | cause | fix |
|---|---|---|
| After `rm -r /shows`, nothing of the project `/shows/fjord` was found. | `/shows` was in no trash. Its assumed parent was the project's root, and the cycle counted as outside the path. | The root's record has its ancestors, with their names and permissions. Every chain of removed directories ends at a live one, and a cycle is cut and attached to the root. |
| `trash restore` aborted after an interrupted `rm -r`. | The record of an `rmdir` that never committed matched once its directory was removed elsewhere. | A record matches only with the path of the directory's latest one. |
| `trash list` gave EAGAIN beside jobs. | A directory that moved or went during the search failed it. | The search loads that directory again, with the records that have been added since. |

The search also reads the trash of each project that has ended, because directories can leave that tree.

**Test.** `RestoreTest.ReturnsAProjectWhoseAncestorsWereRemoved`, `IgnoresTheRecordOfARemovalThatHasNotCommitted` and `SearchFollowsDirectoriesThatChangeDuringIt`, and the three scripts.
**Cost.** The removal of a project's root lists the directories above its parent.
