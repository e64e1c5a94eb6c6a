# Gateways for workstations: Samba and the kernel's NFS server, rather than Ganesha

## Problem

A model-run trial exported a mount with NFS-Ganesha's defaults. A republished frame gave its old bytes and then `NFS4ERR_STALE`, and `nfs-cp` of 12 MB failed at its first write. Neither had a control.

## Set-up

Debian 12's Samba 4.17.12, Ganesha 4.3 (FSAL VFS), libnfs 4.0.0 and kernel 6.1.197; two sets on one host. The host's kernel has no NFS or SMB client, so those ran in an emulated guest, as did the kernel's NFS server.
The host's load average was 75 to 270, so nothing here measures speed. In the guest the check ran with 10 instead of 1,000 files in its tree, and in some runs with a file of 2 MiB and 20 or 30 busy frames.
It ran unchanged between two mendfs mounts. A directory of 3,000 files was listed completely through Samba and through Ganesha.

## Whose fault

| symptom | mendfs | ext4, changed beside the gateway | cause |
|---|---|---|---|
| Reads at 0 and 1 s after a republish, and twice after the old file's deletion; default cache | old, old, stale, new (3 of 3) | the same (3 of 3) | Ganesha's cache of names |
| The same with `Dir_Chunk = 0` and `Attr_Expiration_Time = 0` | always new (3 of 3) | the same | |
| `nfs-cp` of 12 MB | fails | fails, as does 4,096 bytes; 3,900 pass | libnfs 4.0.0 encodes each NFSv4 request into 4,096 bytes, and never sends the write. Its commit 483be17, in 5.0.0, enlarges the buffer. |
| Listings of 200 frames by the kernel's client, beside 20 to 40 publishes a second | 16 of 22 empty, without an error | 2 of 151 | Ganesha's `read_dirents` looks up each name, and returns `ENOENT` for the whole listing if one has gone. Its commit 5a75aeccf, in 9.13, skips the name; that version was not run. |
| A file with `group::---`, `user:1:rwx` and `mask::rwx` | user 1 is denied, and the group reads it | the same | Ganesha 4.3 checks only the mode. |
| A new mount with another device number | `ESTALE` for the client's mount point | not run | FUSE has no file system id, so Ganesha puts the device number in its handles. |
| A descriptor of a directory by its new path, after another mount's move and the gateway's eviction of the inode; kernel's server | `ESTALE`; by path it works | not run | **mendfs**: the [known issue](bugs/file-handle-stale.md) of an alias's handle |

The control of the first row holds the old file open. Otherwise ext4 deletes it at once, and gives the stale handle without the old bytes. mendfs deletes it after 10 s, which explains the trial's 13 s.

## Options

| gateway | the check | busy listings that were complete | ACLs | handles after a new mount |
|---|---|---|---|---|
| Samba, defaults | fails the republish, the overwrite and the locks | not run | not run | |
| **Samba without oplocks and leases** | passes | 28 of 28 | a named user has access | |
| Ganesha without caches, client defaults | an old frame and a missing name for over 5 s | not run | | |
| Ganesha without caches, `lookupcache=none,actimeo=1` | passes, except beside a fast publisher | 6 of 22 | ignored | stale |
| The kernel's server, defaults, the same client options | fails the republish and the overwrite; `/proc/locks` shows delegations | not run | | |
| **The kernel's server with `fs.leases-enable = 0`** | passes, also beside that publisher | 6 of 6 | enforced | valid |

Ganesha's configuration was shipped with its two warnings, and [later removed](bugs/shipped-gateways.md). Supplementary groups, set-gid directories and root squashing work through both NFS servers. A directory's link count of 1 misled no client.
Samba's change notification reported files from the gateway's mount and from SMB, and none from another mount, because it uses inotify.

## Wrong guesses

- **Turning Ganesha's caches off suffices.** The client caches names too. And the worst fault, the empty listing, appears only beside a publisher, which the first version of the check lacked.
- **The check finds that race anywhere.** With its publisher in the slow guest, Ganesha passed 2 of 2 runs. With a further publisher on the host it failed, 1 of 1.
- **The mount would take `nfsd` threads for root,** because `/proc` shows their own credentials. It compares those with the request's ids, and treats such a thread as one that it cannot inspect.
- **A lost `ftruncate`.** After another mount had extended a file, a truncation to the previous size had no effect through either NFS server, and worked through Samba. The likely cause is the NFS client, which omits a truncation to its cached size; there was no control.
