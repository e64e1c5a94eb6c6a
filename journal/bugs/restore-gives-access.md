# A restore gave access, passed quotas and dropped a project's settings

**Found by** an independent model-run test of projects with several users.

| symptom | cause | fix |
|---|---|---|
| Another user's restore linked a file that had become private. | It linked as root. | Only the owner or root restores a file that has a name, or that has changed after the removal of one that was not its last. |
| Files returned into another user's new directory. | Only the right to search was compared. | The directory needs the same owner or root, no further right, and the sticky bit. |
| 209 MiB under a limit of 10. | The quota admits the charge that crosses it. | The restore measures what is left, and takes each file's bytes from that once. |
| `--to` charged a live file to another project. | The link skipped the check of the boundary. | It shares that of `link`. A name outside all projects does not keep a file from its former path. |
| A project whose root a job had recreated came back as a plain directory. | The settings went only to a directory that the restore had created. | They go to any directory without settings, also with `--to`, which needs root for that. |
| A directory had the time from before an earlier removal. | The oldest item's time applied. | The first of the final series applies. |
| `project usage` showed paths below private directories. | It took no credentials. | It needs the right to list each ancestor. |
| `link` gave EXDEV during `project remove`. | It trusted settings from up to 2 s before the walk. | It reads them again before it refuses. |

The same review found that an older version took the name when the newest had failed, as at a quota. It now stays in the trash.

**Test.** `RestoreTest`, `TrashModelTest`, and the eight scripts.
**Cost.** A user cannot restore their own extra link to another user's live file. A restore into a project with a limit of bytes reads the usage once.
