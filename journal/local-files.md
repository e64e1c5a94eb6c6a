# Commands and local files

## Problem

`get` and `put` passed whole paths to the kernel, and wrote in place on their event loop. In tests, `get` in a mount's directory emptied
its own source; as root, `get -r` overwrote 236 of 300 files outside its destination and `put -r` published a private file, because the
tree's owner exchanged a name with a symbolic link; and a consumer that paused for 25 s stopped the renewals, which lost the file.

## Choices

| question | options | choice |
|---|---|---|
| How to stay inside a tree | `O_NOFOLLOW` on a path covers only its last component. `openat2` with `RESOLVE_BENEATH` would walk the whole path for each file. | One descriptor for each directory, and `openat` with one validated name (`cli/local_file`). |
| How to replace a file | A named temporary file survives SIGKILL, at any size. | `O_TMPFILE`, a link and a rename, with a named file where that is unsupported. Only a replacement is synced first. |
| How to detect a changing source | The change time also moves when the name is unlinked or replaced, which is the normal life of a frame. | Size and modification time. A writer that restores the time goes unnoticed. |
| How not to block the loop | `poll` does not work for regular files, and `O_NONBLOCK` on an inherited descriptor affects other processes. | Eight worker threads. The progress line skips a draw if stderr is not writable. |
| `/dev/stdout` redirected to a file | Renaming over the file would detach it from the descriptor. | A link to a descriptor is a stream. `RESOLVE_NO_MAGICLINKS` recognizes it. |
| Modes of a store | RocksDB creates files with 0644. | Umask 077 in the commands that open a store, but only after the ancestors exist: root's `format server` would otherwise lock the service user out of `/var/lib/mendfs`. An old store is corrected once, bottom up, so later starts cost two `stat` calls. |
| The monitor's access to `admin.key` | `InaccessiblePaths` is bypassed through `/proc/PID/root` of a server with the same user. A second static user needs a `chgrp` on upgrade. | `DynamicUser` and `LoadCredential`. Checked with `systemd-analyze verify`, not under a running systemd. |

## Cost

10,000 files of 4 KiB, three alternating runs on a machine with a load average of about 48 on 32 cores, so the figures are rough.

| version | `put -r` | `get -r` |
|---|---|---|
| da8983d, on the event loop | 1.3 to 1.5 s | 1.0 s to tmpfs, 1.2 to 1.4 s to a disk |
| one job for each local step | 2.2 to 2.4 s | 2.1 to 5.5 s to a disk |
| opens in batches of 32, and one job for each small file (kept) | 1.5 to 1.8 s | 1.4 to 1.6 s to tmpfs |
