# An asynchronous read into a shared mapping deadlocked the mount

Found by an independent model-run test of access by several users.

**Symptom.** One user read with AIO into a mapping of a file of the same mount, while another process opened that file. Every call on the mount then hung.

**Cause.** With `FUSE_CAP_ASYNC_DIO`, the kernel locks and dirties the buffer's pages inside the `writev` of the reply, on the mount's only event loop.
The page's lock was held by a thread that waited for a WRITE reply from that loop.

**Fix.** The mount clears the flag, so the caller's thread dirties the pages. [The cost](async-write-reorders-parts.md) is recorded with the other bug of that flag.

**Test.** `test_asynchronous_read_into_a_mapping_blocks_nothing`.
