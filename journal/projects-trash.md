# The trash

**Problem.** `rm -r` was final after 10 s, and nothing recorded who had run it.

## How a file gets there

| option | why not |
|---|---|
| Snapshots | They need a consistent cut over all sets, and old versions in heal and the audit. |
| `unlink` becomes a rename | A replaced file cannot be renamed away atomically, so it needs a second mechanism. Sticky bits, lock fences and the kernel's target check would move to another commit key. |
| The collector delays the deletion of orphans | An orphan has no name to list, and finding those of one tree would scan all sets. |
| **A further link before the unchanged removal** | Chosen. It is one more step in the check of a displaced link, which unlink, rmdir, rename and `PublishFile` share. |

The two steps are not atomic, and need not be: an item whose original link is still in the inode is ignored. The inode lists its links in the trash, so the link count is 0 and the bytes leave the quota.
A restore is a link and an unlink, and moves no data.

The cost is a link. Through one mount on an overloaded machine, `rm -r` took 10.9, 18.0 and 10.9 ms a file, against 5.1, 4.4 and 4.2 ms without the trash, in alternating runs of 200 files.

A directory is really removed, because its guards must prove it empty. A record keeps its inode. `rm -r` has changed its time by then, so each item also has the time of its directory before the removal.

## Layout

Directories by the hour would have to be created and removed beside racing clients. One directory for each project needs neither: its names begin with the logical clock, so each shard lists the oldest first, and a purge stops at the
first young item. A suffix puts the item on the file's own set, so that a removal needs no further quorum.

An item has only its directory's id, since a mount knows no path. A search therefore reads the project's whole trash: 40 s and 505 MB for a million items. An index by directory would cost each removal another accept.

## Expiry

The wall clock of a client can be days behind, which would delete its removals at once. The logical clock jumps ahead at each restart of a server. An item therefore expires when both agree, or at twice its time by the logical clock.
That still counted outages beside a running mount, so [recorded uptime](bugs/trash-expires-early.md) has replaced it.

One server purges all projects. That keeps the order by age across projects when space is short, and a cluster without projects polls nothing. Its rate was not measured. If it becomes the limit, each set can purge the shards that it stores.

The threshold for space is a share of what the store can hold, not of the disk. Otherwise another program's files on a large disk would empty a small trash.

## What failed

- The first restore erased each item right after its link. A crash then lost the directory's time with the first item, as a sweep of crash points showed. It now links everything, sets the times, and erases last.
- Eight racing publishers and unlinkers lost no version even without the check that the name still has the kept link, because they queue in the key's lock. Only a client that is frozen between its two steps shows that rule.
- A program that unlinks a file on which it holds a lock has its own intent on the inode, which takes only one. The trash fences that intent, links the file, and remembers that for the repeated removal.
