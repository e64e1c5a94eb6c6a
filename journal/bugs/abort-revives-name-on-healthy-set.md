# An unlink after a recovery deleted a file that had another name

**Found by** `simulator --recoveries`, seed 501.

**Symptom.** A file was renamed from set 0 to set 2 and back, and set 2 was restored. The first name returned, and its removal before `repair` deleted the file under its final name.

**Cause.** The restored set had lost the receipt of the first rename, so its unsettled intent was aborted. That revived a name on a set that awaited no repair, and only names on such a set kept their files.

**Fix.** The invariant: *whoever aborts an intent whose commit key's set awaits `repair` first records that set in the inode.* It is in `DecideIntent`, which every abort by another process passes, and also covers the intent of a link.

**Test.** `LostCommitTest`, with and without the rule. **Cost.** Until `repair`, such an abort reads the key again and writes the inode, and so needs the inode's set.
