# `open` returned a file that was deleted during a pause

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After a mount had paused for 20 s, the first `read` or `write` of a new descriptor gave ESTALE.
- **Cause:** For root, the mount read the inode only after a slow report, but the request itself may have waited in the kernel. A create never read it.
- **Fix:** Each OPEN reads the inode after the report. A slow create does so too, also in the library, and fails with EIO: it has been applied, so repeating it would undo the removal.
- **Test:** `test_open_returns_no_file_that_was_deleted_before_its_request`, and `LateReportOfADeletedNewFileFails`.
- **Cost:** Root's `open` reads the inode, as that of other users did. Not timed.

`test_open_creates_a_file_again_that_was_deleted_during_a_pause` failed twice on a busy machine, the second time with exactly that EIO: the pause fell between the mount's own create and its report. The first was an EIO whose log was not kept.
The test now accepts EIO from the call that spans the pause, if the mount has logged this cause and no other.
