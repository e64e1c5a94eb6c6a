# Moves into deep directories

## Problem

A directory move reads every ancestor of its destination, under the cluster's move lock and the kernel's rename mutex. Each read gave the id for the next. At depth 10,000
other users' renames waited 2.3 to 2.9 s, and at 20,000 the move failed with EBUSY after 64 s, because the move lock is renewed for only 5 s.

## Options

| design | outcome |
|---|---|
| a limit on the depth | It must be near 2,000 to help, and earlier releases stored deeper trees. |
| a depth or a path in each inode | A move would rewrite its whole subtree. |
| walk before taking the lock, and use leases | The kernel's mutex is held for the whole request, and a lease lasts a second. |
| **read the probable ancestors concurrently** | Chosen. |

The kernel holds every ancestor of a directory that it uses, so the mount's node table has the chain. It is only a hint: the walk follows the parents that it has read under the lock,
and reads what is missing one by one. After 64 such reads it gives the lock up, searches without it, and tries again. That is also the path of the library, which has no hints.

A mount's search [still holds the kernel's mutex](bugs/move-below-unknown-ancestors.md).

At depth 10,000, other users' slowest rename now takes 0.1 s.
