# `get -a` and `put -a` exited with 0 without a complete copy

**Found by** independent model-run tests of the operator's tools, of a studio's work and of the admitted bugs.

Invariant: after exit status 0, the destination has every name of the source, readable, linked as in the source, and on disk.

| symptom | cause | fix | cost |
|---|---|---|---|
| A power cut after `get -a` lost up to 5 of 20 files. | Only file data was synced, before its link. | `syncfs` on each file system of the destination, also for `get -r`. A single `get` syncs its directory. | The command also waits for other programs' dirty data there. |
| `get -a` omitted directories whose inodes were lost. | Every ESTALE counted as a removed source. | The name is looked up again, and skipped only if it no longer leads to that directory. | None. |
| `put -a` called files with lost data unchanged. | It compared only the inode. | Unless a member of the set holds all blobs, it reads the file first. | One status request for each set in 10 s. On a set that misses data, every unchanged file is read. |
| Two names stayed linked after the source had separated them. | Each name was compared by itself. | A destination with several links is kept for one source file only. | 32 bytes of memory for each such destination. |
| Interrupted runs left `.mendfs-*` names. | No later run knew the random names. | A run removes those that the source lacks. Derived names were rejected: two concurrent copies could publish each other's incomplete file. | `put -a` lists each directory whose time has changed. |
| The documented import deleted files below a link that had become a directory. | `rsync --ignore-existing` kept the link, and followed it. | The step is `rsync -aHAS --delete`, and a last `put -a` follows it. | None. |

Three errors had neighbouring causes:

| symptom | cause | fix |
|---|---|---|
| A quarter of 4,500 hard links gave EBUSY. | Eight sessions preempted each other on one inode. | One session at a time links a file. |
| Hard links across projects were omitted. | EXDEV had no fallback. | Each project or file system gets its own copy, which its further names link to. |
| Every run stopped at one file's extended attributes. | They were set one by one, and the mixture exceeded the limit. | The owner, the mode and all attributes change in one update. |

**Tests.** The scripts of the nine finds, and the last five tests of `test_archive_copies.py`.
