# A server died of SIGBUS on its watermark

**Found by** a model-run review, and shown by an independent model-run test: on XFS, `cp` shared the watermark's block, another program filled the disk, and the server died and could not start again.

**Cause.** A store to the mapping needed a block for its copy. Recovery could not write the file either.

**Fix.** `CopyToMapping` catches that SIGBUS. A server that cannot write the file deletes it, because a missing watermark is safe and an outdated one is not, and goes on.
`pwrite` instead of the mapping was rejected on paper: its update of the inode can wait for the journal, on the event loop, for every batch.

**Test.** `test_server_survives_a_watermark_that_it_cannot_write`, which truncates the file. **Cost.** The next start is like one after a power cut.
