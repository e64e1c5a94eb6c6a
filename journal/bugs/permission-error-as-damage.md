# A permission error counted as damage

**Found by** an independent model-run test of the operator's tools: after a command had left index files that belonged to root, the server discarded its intact store.

**Cause.** RocksDB reports a failed system call as `InvalidArgument` or `Corruption` in several places, and its `FileExists` reports EACCES as a missing file.
The watermark also counted as missing after any error.

**Fix.** An errno in RocksDB's message decides, unless it is ENOENT or EINVAL. The index has its own `FileExists`. Only damage or a device error makes the watermark count as missing.

**Test.** `test_permission_error_is_not_damage`, for eight files and directories. **Cost.** None.
