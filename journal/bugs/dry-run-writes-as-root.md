# A dry run as root left files that the server could not read

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `server recover` or `server recover-keys` without `--accept-data-loss`, the server took its intact store for corrupt.

**Cause.** Opening a store writes: RocksDB replaces `CURRENT` and its MANIFEST, and recovery seals the log. Those files belonged to root. That the server took EACCES for damage is a separate bug.

**Fix.** Both commands first inspect the store on a `ReadOnlyDisk`, which discards the writes of the recovery. Every command that writes to a server's directory as root, and the server itself, first sets its
file system ids to the owner of the store. A `chown` afterwards was rejected, because a killed command would skip it. `server adopt` now also accepts the empty store of a free spare.

**Tests.** `test_dry_runs_write_nothing`, `test_commands_of_root_leave_the_files_to_their_owner`, `test_free_spare_can_be_adopted`. **Cost.** None.
