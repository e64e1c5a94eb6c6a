# A working directory follows another mount's move

**Problem.** The kernel resolves `..` (`follow_dotdot`) and finds the cycle of a rename (`lock_rename`) among its dentries. A path that starts in a working directory looks up none of its ancestors, so after another mount's move
`..` was the old parent, and a legal rename gave EINVAL or ENOTEMPTY.

**Fix.** Such a path first checks the directory's permission, which sends GETATTR unless the attributes are leased, and a move recalls that lease. If the inode's parent is not the node's, the mount finds the new path,
and the notifier looks it up before the reply. That lookup gets the node itself, not an alias, so `d_splice_alias` moves the dentry. The parent comes with the attributes, so no walk has a further request.

| question | options | choice |
|---|---|---|
| The kernel moves a dentry only if it gets two locks without waiting, and a rename checks its directories again while it holds them. | Skip the move if the thread has just looked the directory up. **That failed the test:** with leased attributes, `chdir` sends only the lookup, so the next rename looked the same. | Try for 1 s, or for 50 ms if the caller may hold the locks. Then ESTALE, after which the kernel releases them and repeats the call. |
| An alias already has the new name. | Replace it: its mounts are detached. | The node gets a temporary name in the right parent, which is then removed. `getcwd` gives ENOENT. |
| An ancestor has moved. | `..` reaches each ancestor with its own GETATTR, but a rename does not. Checking all ancestors at each GETATTR costs a read for each without leases, and makes a relative path depend on their sets. | If two consecutive lookups are the source and the target of a cycle, and the caller may be in a rename, the second checks the directories between them, and gives ESTALE. The repeated call's GETATTR makes the move. |

The first version of that last step invalidated the attributes of the lowest directory of the cycle, which the repeated call need not visit. It now invalidates those of the lookup's directory.

The node table first took the new location at the reply, and undid that after a rejection. Beside 27 moves a second, 5 of 4,761 listings by absolute path then gave ESTALE, against none before the change:
their lookups got the node where the kernel did not have it. The table now waits for the notifier's result, and so does a lookup of that directory.
The same load crashed the mount: the search for the new name used an alias that the kernel had forgotten during a read.

**A busy source** has a cached name and sends no lookup, but the target always does (`LOOKUP_RENAME_TARGET`, `fs/fuse/dir.c:207` in Linux 6.12). It first seemed that every lookup below a busy directory would have to inspect its caller.
A lookup now lists the directories between it and each cached name, and skips those whose entry or inode is leased with the same parent. A walk by absolute path has just leased them all.
Only the rest lead to an inspection, and only a rename, or a caller without an id, reads their inodes. Trusting the thread's previous lookups instead would be wrong: those of `chdir` look the same.
Test: `test_rename_of_a_busy_directory_follows_the_move_of_an_ancestor`, with the cycle in both directions.

**Cost.** Medians in µs, in three alternating runs at a load average of 16 to 27. The noise exceeds any difference. The lock column includes the inspection for `SEEK_END` (`kernel-limits.md`), which each `fcntl` lock request now has.

| | `stat` at depth 4 | publish | lock and unlock |
|---|---|---|---|
| before | 24, 29, 25 | 5054, 5918, 4024 | 1225, 1444, 769 |
| after | 44, 23, 26 | 6341, 3974, 3061 | 1755, 1314, 954 |
