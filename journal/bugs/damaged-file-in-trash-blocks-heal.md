# A removed file with lost data kept its set degraded

**Found by** an independent model-run test of the operator's commands.

**Symptom.** After `server recover`, the manual says to remove a file with lost data. In a project with a trash, `heal wait` then never returned and `check-stop` refused every reboot, for the whole retention. `fsck` showed only the item's internal name.

**Cause.** The trash keeps the inode, whose audit never completes.

**Fix.** A file that is only in the trash counts as healed once the replica has every blob of it that its peers have. Both peers must have answered that they lack each other one. Its audit stays queued, so a retired member that returns still supplies the blob.
`fsck` prints the former path. Bypassing the trash for such a file would lose its intact bytes, and miss the items that were there before the loss.

**Test.** `operator/removed_damaged_file_blocks_heal.py`. **Cost.** One more request for each lost blob of such a file, at each audit.
