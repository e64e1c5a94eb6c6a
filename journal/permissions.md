# Who checks a permission

## Problem

The kernel checks each call (`default_permissions`), and the mount checked it again with the request's two ids and the groups in `/proc`. That second check
denied what ext4 allows: every capability, and every supplementary group of a caller in another PID namespace, whose thread id is 0.

The second check cannot simply go. `fuse_change_attributes` discards a reply that another has overtaken, so the kernel may check an old mode.
`setattr_prepare` uses the cached owner without a refresh. And a name can be replaced between the kernel's check and the request.

## Options

| design | outcome |
|---|---|
| accept the kernel's check whenever the groups are unknown | A former owner's `fchmod` succeeds, and so does an `open` that a completed `chgrp` forbids. |
| read capabilities from `/proc` as well | Exact, but not for thread id 0, nor under overlayfs, whose borrowed credentials `/proc` does not show. |
| a new node after each foreign change of the mode | Mappings of the two nodes diverge. |
| **accept the kernel's check if it cannot have been outdated; otherwise `/proc`; otherwise have the kernel repeat it** | Chosen. |

A node remembers the permissions of its replies. If they never changed, or only by this mount's SETATTR, whose reply is never discarded, and the inode still has them, the kernel
has checked exactly those. That is the usual case, and needs no read of `/proc`. An invisible caller that arrives within 0.25 s of a foreign
change waits out that time and gets ESTALE, on which the kernel repeats any call by name.

A random comparison with ext4 found my one wrong guess: `inode_owner_or_capable` needs only the file's owner to be mapped in the user namespace, and `check_sticky` its group too.

## What the kernel makes impossible

| case | proof |
|---|---|
| set-id bits after an invisible caller's truncate, fallocate or chown; setgid without group execute after its write | `fuse_setattr` drops `ATTR_KILL_SUID` and `ATTR_KILL_SGID`. Only `FUSE_HANDLE_KILLPRIV_V2` reports `CAP_FSETID`, and that flag would lose the announcement of truncations. No request carries the groups. |
| `chown(-1, -1)` by a user other than the owner, while the file is open for writing | `file_remove_privs` sends the same empty SETATTR before a `fallocate`, which must succeed. |

Without `FUSE_HANDLE_KILLPRIV` the kernel would compute the new mode itself, but from an earlier GETATTR, so it could undo another mount's `chmod`.
