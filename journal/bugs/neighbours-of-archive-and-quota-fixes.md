# Ten bugs beside the fixes of archive copies and quotas

**Found by** an independent model-run test of those fixes. Five were caused by them.

| symptom | cause | fix |
|---|---|---|
| After a `chown` and an interrupted `get -a`, every run refused the directory. | The list of removed names kept the former owner. | It belongs to root while the directory's owner changes. |
| A directory that moved into a `subdirectory` gave ESTALE. | The new check trusted the parent id, which follows the commit. | The refusal also needs a name of the kernel's path that no longer resolves. |
| A failed append allowed the rename of a file with a lost write. | The failure was forgotten before the next write. | It ends only after a successful write that is no append. |
| A name that was backed up by itself stayed listed as removed. | Only a run on the parent rewrote its list. | A run takes its destination off the lists of its ancestors. |
| The new import step filled holes. | `rsync` lacked `-S`. | It has `-S` and `-A`. |
| `rm -r` removed empty directories after a move. | Only unlinks had the precondition. | So has the removal of a directory. |
| A hole from before `project set` counted. | Only a hole in a project started a merge. | The walk merges such a file. |
| A renamed link kept its file in an empty project. | The rename changed the label, and not the record of the other names. | A rename within a project that has a name of the file changes no label. |
| `fsck` reported the usage of 0.3.0's servers. | They count holes. | Below feature level 1, a higher count of bytes passes. |
| A backup on two file systems took two files for one. | It compared inode numbers without the device. | It compares both. |

An independent model-run test of the mount then found three more:

| symptom | cause | fix |
|---|---|---|
| After `touch`, a file whose mapped pages had been discarded could be published. | Without `buffered_writes`, every open for writing ended the failure. | The same rule as with that option. |
| A file that another mount had written again could not be renamed. | Only the mount's own calls ended the failure. | So does a first blob that another client has written later. |
| `chmod` of `.` worked outside the subdirectory. | Only lookups and `opendir` were checked. | So are listings and changes of attributes. |

**Tests.** Those three scripts. The scripts of eight finds. Those of the import step and of the previous release were run by hand. One lead stays: an `rm -r` that was stopped once removed 36 files after a move, probably accepts that had passed the check and were not yet sent.
