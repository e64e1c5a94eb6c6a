# The page hashes grew without a bound

Found by an independent model-run test of the mount.

**Symptom.** After 30 GiB of `sendfile` from a file that was open for writing, the mount had 155 MiB.

**Cause.** The kernel evicts pages without notice, so a hash was freed only at the last close.

**Fix.** Only files with an `O_RDWR` handle get hashes. Above 2²⁰ of them, the mount drops the pages of those files, and forgets each hash that was not read again meanwhile.

**Test.** `test_page_hashes_of_a_large_file_are_bounded`.

**Cost.** Writable mappings of over 4 GiB in total are read again repeatedly.
