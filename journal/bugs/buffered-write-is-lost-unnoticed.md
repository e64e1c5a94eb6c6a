# A buffered write was lost, and its file was published

**Found by** independent model-run tests of a studio's work and of the admitted bugs.

**Symptom.** At a quota, `oiiotool` exited with 0 and replaced a good frame by 0 bytes. On a mount in its own PID namespace, `pwrite` of a tile succeeded and `close` gave EIO after another node had extended the file.

**Cause.** The mount buffered writes that it knew could fail: beyond the quota, and on the condition that the file still ends at their offset. A rename waited for the buffer, but not for its outcome.

**Fix.** Invariants: a write is buffered only if nothing that the mount knows can refuse it, and a file with a lost write gets no new name on that mount.
So a write near a quota, to a full set, or of an unknown mode waits for the servers. The failure outlives the descriptor, and ends when the file is truncated to 0, or opened and written again.
Buffering an unknown mode only for files that the mount has created was rejected: two nodes that create one image still lose a tile.

**Tests.** Both scripts, and `test_file_with_a_lost_buffered_write_is_not_published_until_it_is_written_again`.
`test_buffered_write_with_the_append_flag_overwrites_nothing_without_thread_ids` expected the lost write, and now expects the repeatable EINTR and the append.

**Cost.** A mount that cannot inspect its callers no longer buffers a sequential write, so it has the speed of a mount without the option. In the host's PID namespace nothing changes.
