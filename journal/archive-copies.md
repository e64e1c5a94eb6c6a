# Importing and backing up: put -a and get -a

## Problem

One `rsync -a` through a mount copied 34 to 120 files a second: it waits for each of about 100 requests a file. `put -r` is concurrent, but keeps no owner, time, link or hole,
and copies everything again. The target is 20,000 small files a second from one machine.

## Decisions

| question | options | choice |
|---|---|---|
| Metadata of a new file | `chown`, `chmod`, `utimens` and attributes after the publish; or inside its first accept | Inside. It adds no round, and no name is ever visible with the wrong owner or time. A file of over four chunks needs one further update of its size and time, before its link. |
| Resuming | a journal of finished files; or size and time, as rsync | Size and time. Since a file appears whole and with its time, that is exact after a crash, and there is no state to lose. An incomplete large file starts again. |
| The destination | as `cp`, inside an existing directory; or the directory itself | The directory itself. With `cp`'s rule the second run would copy into `DESTINATION/NAME`, and nothing could resume. |
| Threads | one session, as `put -r`; or several | Up to eight. A file takes about 225 µs of the client's CPU at `-O1`, with its local calls, so one event loop cannot reach the target. The walk stays on one thread, and hands out batches of 32 names. |
| A changing source | two passes, as `put`; or the change time | The change time. A second pass reads a large file from the old filer twice. It misses a store to a shared mapping, as rsync does. |
| Errors | stop at the first, as the other commands; or go on | Go on, since one unreadable file would otherwise block every later run at the same place. Errors that would recur for every file stop it. |
| An ACL (since [ACLs](acls.md), only one with over 250 entries) | refuse the file; keep the mode, as `cp -a` does; or narrow it | Narrow it, and report it. The group bits of such a file are its mask, so `group::---` with one named user arrives as 660 by `cp -a`. |

A directory's id is shared between sessions only after its creator has materialized it. Hard links need one table for all threads. Its key has the size and the time besides
the inode number, which a local file system may reuse during the copy.

## What failed

`get -a` first took a directory's time from its inode. A test that changed a directory and copied it at once got the older time, because the summary lags behind the
shards. It now reads the shards.

## Measured

**The target of 20,000 files a second is not shown.** No idle machine and no optimized build was measured. These are single runs of a build with `-O1`, on tmpfs, without encryption,
with files of 4 KiB in directories of 200. The command and 12 servers shared 8 cores with other work.

| command | files | load average on 32 cores | time | files/s | CPU of the command a file | memory |
|---|---|---|---|---|---|---|
| `put -a` | 1,000,000 | 100 | 102.8 s | 9,700 | 221 µs | 241 MB |
| the same again | 1,000,000 | 100 | 35.3 s | 28,300 | 74 µs | 300 MB |
| `get -a` | 1,000,000 | 85 | 65.6 s | 15,300 | 165 µs | 1,625 MB |
| `put -a`, twice | 100,000 | 200 | 14.8 s | 6,800 | 237 µs | 185 MB |
| `put -r`, with one session | 100,000 | 200 | 56.5 s | 1,800 | 245 µs | 57 MB |
| `get -a`, with a smaller read cache | 100,000 | 200 | 10.9 s | 9,100 | 175 µs | 511 MB |

`rsync -naHX` found no difference between the million files and their copy. Most of the 1,625 MB was the sessions' read caches, which a copy never reuses; they now have 32 MiB each.

A file takes 12 accepts and 4 reads, and the client's profile is flat. At 221 µs a file, the target needs 4.4 of the command's eight threads, and servers that take 20,000 publishes a second.

With three servers on one disk, `put -a` copied a file of 2 GiB at 187 MB/s, so the disk wrote 560 MB/s. `dd` with `fsync` reached 750 MB/s on it, and `get -a` 540 MB/s.
