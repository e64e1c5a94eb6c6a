# `repair` and `fsck` mishandled two results of a truncated scan

**Found by** model-written tests that construct each state that such a scan could leave.

**Symptom.** `repair` ignored the entries of a directory that `rmdir` had removed, so `fsck` failed for ever. For a deleted record that one replica still held, `fsck` named the two correct servers, whose rebuild would copy it.

**Cause.** `repair` took a directory without guards for a completed removal. `fsck` took any record for newer than none.

**Fix.** `repair` reads one of the entries again, and links the directory in `/lost+found` if it still exists. `fsck` names the server that alone holds a record.

**Tests.** `TruncatedScanTest`. **Cost.** One read for each such directory.
