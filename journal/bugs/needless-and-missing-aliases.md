# Aliases split an inode, gave ESTALE, and missed a lost rename

- **Found by** independent model-run tests of the client's protocol, of the mount and of open leads.
- **Symptoms.** `stat old; mv old new; open new` gave a file a second kernel inode: mappings diverged, a FIFO had no reader, a submount was detached, and a
  running binary could be truncated. Six processes that moved open directories on one mount got `ESTALE` in 0.2 to 0.35% of their calls. And two
  renames of one source both succeeded if the winner linked the file to the loser's target.
- **Cause.** Any two consecutive lookups of one link by one thread passed for those of a rename, and two lookups of different links never did.
  After a rename, the table moved the latest node at the source, which need not be the one that the kernel moves.
- **Fix.** One rule, `MayHideLostSource`. The second lookup gets an alias only if all of these hold:
  1. The thread's previous lookup found the same file.
  2. This mount has renamed or removed nothing in that parent since. The kernel holds the parent's lock across a rename's lookups.
  3. `/proc/TID/syscall` does not show another call.
  4. The source has lost its link. For two different links, the mount reads the source again.

  `HandleRename` takes the moved node from the thread's own lookup, before it suspends.
- **Left.** A mount that cannot read `/proc/TID/syscall` still gives a needless alias after *another* mount's rename.
- **Tests.** `tests/cluster/test_kernel_name_races.py`. Ten cases of these symptoms fail on the previous release.
- **Cost.** One read of `/proc` if a thread looks one file up under two names in a row, and one read of an entry if that may be a rename.
