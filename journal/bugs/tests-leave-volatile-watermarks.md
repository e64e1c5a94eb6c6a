# The tests left their volatile watermarks in /dev/shm

**Found by** a developer: a test machine had 34,000 files there.

**Cause.** A volatile watermark must outlive its server. Its name is a checksum, so a harness could not tell the files of its own stores from those of running servers.

**Fix.** The file names its store in an extended attribute. The cluster tests, the scenarios, the promise check and the unit tests delete the files of their own temporary directory.

**Test.** `test_only_the_volatile_watermarks_of_one_directory_are_deleted`.

**Cost.** One system call at each start. Before Linux 6.6, tmpfs has no such attributes, and the files stay until the next boot.
