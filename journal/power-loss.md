# Testing power loss

## Problem

SIGKILL keeps the page cache, so the crash tests could not see a missing sync. The available power cut drops unsynced pages
but keeps `O_DIRECT` writes, and the log uses only those. A pass of the real build therefore says little about its syncs.

## Options

- **Cut the real build.** It tests recovery, the buffered index files and the protocol under clock jumps.
- **Cut a build whose log is buffered.** Its syncs matter. It passes, and fails once they are removed: the cluster came
  back empty, and only the 1,658 files that ended with an unlink were right. `heal wait` and `fsck` passed on that empty
  cluster, so they cannot replace a log of acknowledgments.
- **Trace the real build.** `tests/cluster/sync_trace.py` matches each accept with its reply, and requires a write that
  contains its key, starts after the request, and is durable before the reply. Removing `RWF_DSYNC`, `fdatasync` or
  `io_getevents` from the trace, or moving the completions later, fails it. It matches keys and not versions, so an
  earlier batch with the same key that starts after the request could hide one early reply.

All three are used; docs/scale.md has the figures. None found a bug.

## The log

The operations on a file derive from its random number, and stop at the first error. The log needs only a count for each
file, and at most one operation has an unknown outcome. Plans have random lengths so that each kind of operation is often
the last, because a later accept carries the whole value and would mask the loss of an earlier one.

## Clock jumps on one machine

`tests/cluster/test_clock_skew.py` gives each server and mount its own wall clock, up to ten years off, and makes all jump under load.
That covers RocksDB and TLS, which the simulator lacks. libfaketime deadlocked while jemalloc initialized, so a small preloaded library
adds the offset. The test found no bug.
