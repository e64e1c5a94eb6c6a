# POSIX ACLs

A studio's trial found two faults. With umask 022, a group member could not write in a colleague's directory. And an import widened access: a file with `group::---` and one named user arrived with mode 660.
The constraint was that a publish sends no further request to a server. [docs/acls.md](../docs/acls.md) describes the result.

## Storage

| option | verdict |
|---|---|
| Extended attributes of the inode, in the encoding of Linux | Chosen. No message, stored field or feature level changes, and earlier stores have no such attribute. The trash, repair and slot moves carry them already. The mode and the ACL are one register, so they change atomically. |
| New tagged fields | Would not compete for the 4096 bytes, and would need new code in every copy of an inode. |
| Shared ACL records, referenced by id | Smaller inodes, but a further read and reference counts. |

An ACL has at most 250 entries, half of ext4's. A new directory stores its parent's default ACL twice, and two such ACLs fit, so no `mkdir` fails by inheritance.
Servers refuse an inode whose ACL is malformed or disagrees with its mode, so a forgotten update of the mask is an error and not a wrong permission.

## The kernel's requests

With `FUSE_POSIX_ACL`, the kernel drops a node's ACLs before every GETATTR and after every revalidating LOOKUP. The next check for a user other than the owner sends GETXATTR, also if the file has no ACL.

| answer to that GETXATTR | verdict |
|---|---|
| Read the inode | Not built. Without leases it is 15 more quorum reads for each publish (counted below), on clusters that have no ACL. |
| The ACLs in `Attributes` | Not built. It is copied by value everywhere, and would no longer be trivially copyable. |
| One cache for the mount, by hash | Not built. One user could construct a collision with another's ACL. |
| A hash in `Attributes`, and the bytes in the node once the kernel has asked | Chosen. Hash 0 answers ENODATA at once. Only a file's owner can affect its node's copy. |

Requests for one publish (create, 4 KiB write, close, rename) in a directory at depth 3 that root owns: one set, 200 publishes, three alternating runs, from the mount's counters, without background requests.

| leases | publisher | kernel, before | kernel, after | servers, before | servers, after |
|---|---|---|---|---|---|
| on | the owner | 9.7 to 9.8 | 9.8 to 10.1 | 13.0 to 13.1 | 13.1 |
| on | another user | 9.7 to 9.8 | 13.2 to 13.3 | 13.0 | 13.0 to 13.1 |
| on | another user, ACLs on all three directories | | 13.4 to 13.8 | | 13.0 to 13.1 |
| off | the owner | 33 | 33 | 113.0 to 113.3 | 113.1 to 113.2 |
| off | another user | 33 | 48 | 113.0 to 113.2 | 113.1 to 113.3 |
| off | another user, ACLs on all three directories | | 48 | | 113.0 to 113.2 |

GETXATTR sent no server request in any run, and a test asserts that. The 3.4 and 15 further kernel requests are the cost of the feature, and the protocol has no way to say in an attribute reply that a file has no ACL.
Their time was **not measured**: the machine had a load of 140 on 32 cores, and the two builds had different optimization levels.

## The kernel's cache

The hash is part of `Permissions`. So everything that follows a foreign `chmod` also follows a foreign ACL change: the mount repeats the kernel's check, and reloads a directory before it replies.

That leaves one hole. The reply to the LOOKUP of a *new* name, such as another hard link, renews the attributes' timeout and keeps the cached ACL. So after the hash has changed, a node gets no timeout until a GETATTR
has arrived 0.25 s later (`NodeState::acl_current_time`), and until then GETXATTR reads the inode. An invalidation was rejected for this, because it makes the kernel discard the replies that are on their way.

The first two versions of the test for that hole passed without the rule. In the first, the lease's recall invalidated the ACL. In the second, the lookup read the inode together with its entry, without a lease, and so gave no timeout.
The test now lets the attributes expire and takes the lease by `listxattr`, and fails without the rule.

Beside two processes that repeated the same check as a third user, 6,642 checks directly after a change on another mount were all right: searches, opens and `access`, with and without leases.
By reasoning, `access` and the open of a FIFO can still use the previous ACL if another thread's check, which read the inode before the change, is answered during the call. A mode has the same race.

An ACL change on the same mount counts as a foreign one, because the kernel's copy of the mode changes only with the next GETATTR. That delays only callers that the mount cannot inspect.

A review found one more race. If another mount removes the ACL between a check's GETATTR and its GETXATTR, the kernel pairs the old mode, whose group bits were the mask, with no ACL. The owning group then passes a check that
neither version allows. `ESTALE` would repeat a path walk, but fail `fgetxattr` for as long as the descriptor is idle. So that GETXATTR gets the new mode as an ACL of three entries. A third thread's GETATTR between the two still
hides the change from the mount; by reading, a local file system has the same window, because the kernel reads the mode before the ACL.

## What stays stale

`getxattr` of an ACL uses the kernel's cache without any timeout, and any permission check fills that cache. A path's revalidation drops it; a descriptor, a mount point and a cached directory name have none.
The kernel then sends no request, so a mount that is paused or has no lease cannot know that it must act. The only way to keep the cache empty is an invalidation before each reply to GETXATTR, which also invalidates the attributes
and discards concurrent replies, and would trade this for checks against old modes. A GETXATTR that does arrive equals that of a permission check, so it gets the ACL of the latest attributes too. Reading the inode for one that arrives long after them would make the old answer rarer, and cannot remove it; that was not built. `getfacl`, `cp`, rsync and tar call `stat` first.

## Smaller findings

- Linux ignores an ACL whose mask is empty, so a named user then gets the permissions of others. The library does the same.
- The library checked the search and the write permission of a directory separately. With ACLs, two group entries could each grant one of them, which Linux denies. They are now one check.
- `cp -a` sets an ACL instead of calling `chmod` once a file system supports them, also for plain modes. For a set-gid directory and a caller that the mount cannot inspect, that would have been a new `EPERM`. `FUSE_SETXATTR_EXT` carries the kernel's
  decision. libfuse 3.14 does not know it, so the mount shortens the request before libfuse parses it.
- A reload opens the mount point as root, which can send GETXATTR while the inode is unreadable. It gets `EACCES`, which the kernel does not cache and overrides by root's capabilities.
- `put -a` and `get -a` remove the group's and others' permissions while they replace an ACL, because the new mode with the old ACL could grant what neither version does.

Only Linux 7.3 was run.
