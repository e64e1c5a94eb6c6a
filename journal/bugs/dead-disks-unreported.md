# A dead disk was not reported on XFS, or under systemd

**Found by** an independent model-run test of reboots, and an audit of the units.

**Symptom.** With a shut down XFS, each start exited with "File exists". Under the shipped unit, a server whose disk had vanished was stopped, and one whose disk did not mount never started. The spare then waited 900 s, and a peer's wait had no answer.

**Cause.** `CreateDirectories` dropped the EIO of its `stat`. Three error codes of direct writes did not count as a dead disk. `RequiresMountsFor` tied the service to the mount.

**Fix.** A server that cannot use its disk runs and says so. The unit only wants the mount, and a directory that `/etc/fstab` lists without a mounted disk counts as a dead disk, so the server does not rebuild itself on the root file system.

**Test.** `dead_xfs_disk_is_not_reported.py` and `test_server_reports_a_disk_that_is_not_mounted`. The unit was not run under systemd. **Cost.** None.
