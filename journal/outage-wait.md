# A mount that waits

## Problem

An outage of 12 s killed Blender and left a truncated frame, because every call is refused after 5 s. A longer timeout alone is no fix:

- The history that tells a change's outcome aged on the logical clock. After an outage of over 30 s, the first other writer of a key
  trimmed the waiting client from the authors, and the first dropped tombstone raised the horizon above a create in flight. Both give EIO.
- One round serves several calls, so it cannot have the timeout or the signal of one of them.
- A client pinged the surviving server every 10 ms while a call waited: 400,000 requests a second from 4,000 mounts.
- Shared state made calls on healthy sets wait: the reservation of file ids, the 64 MiB of buffered writes, and the kernel's 256 background requests.
- Nested retry loops each had their own 20 s.

## Choices

**One timeout for the retries of a call** (`rpc/retry`). A deadline from the start of the call would fail a publish of 200 GB, a wait in a queue and a paused process. So only
failed attempts are charged, at most one round each, to a budget in the call's context, which restarts once all its loops have succeeded. An inner loop always gets one
round, since ending an accept at the outer deadline would turn EBUSY into an unknown outcome.

**Each call waits for itself.** The round waits while it has submissions, and each submitter leaves at its own timeout or interrupt (`OutageWait`), with EIO if an accept has
carried its change. The layers below the mount keep EROFS for "not applied", and only the reply turns it into EINTR. I rejected cancelling the handler's coroutine: it cannot tell
a placed intent from a sent commit, so every interrupted rename would be EIO. I also rejected a timeout from the start of the outage, after which all calls would fail at once: a job that
starts in the 15th minute would get no wait. The price is that calls queued on one kernel lock each wait in turn.

**Only calls wait.** Background settling, renewals and prefetches keep the quick refusal and their retries, so they hold no shared limit for minutes. Buffered writes and the
release of a closed file's locks are calls of their own.

**Interrupts are polled**, and only after 0.5 s of probes without a quorum, so healthy calls pay nothing and an old failure ends no call. A failed page read raises SIGBUS, so it ends only
for a dying thread. The kernel sends no interrupt for the `close` of an exiting process, so the mount reads `/proc/TID/stat` for both.

**Authors age by their gaps** (`register/authors`). The options were a quorum clock in each reply, which must survive a restart of all three servers and be stored with each author, or no new state:
nothing is chosen without a quorum, so an outage is one gap in the list, and each gap counts as at most a sixth of the lifetime. A rarely changed value then keeps up to seven authors instead of one.
Without the rule, 3 of the first 1,026 masked seeds fail. Clients notice the end of an outage up to 0.5 s apart, and 256 waiting appenders filled the 128 entries within 0.3 s, so for 2 s after
an outage a client that has seen it does not displace an older author. Clients that did not see it still can.

**Tombstones age on the quorum clock.** It restarts with its server, which only delays the drop. The random simulator did not detect the removal of this rule in a minute of masked seeds, because
it needs a lost create, a later tombstone and a late client together; a directed test does.

Receipts, intents and predicted renames needed no change. Servers fence or settle them 3 s after their start, but only with a quorum, and the owner then finds itself in the authors or retries. Open files
and locks were on the quorum clock already.

## Figures

In the simulator at production timing, 200 clients wait with two servers dead (`WaitingClientsSendFewRequestsAndResumeWithinASecond`). Each sends 0.9 requests and makes 4.5 connection attempts a second,
and the last call returns 1.49 s after the servers start, of which 1 s is their wait for a lease. With 100 real mounts on a loaded machine, one run, the surviving server used 306 ms of CPU in 15 s
while all was healthy and idle, 333 ms with two servers dead, and 437 ms with a call waiting on each mount. That extrapolates to a third of a core more for 4,000 mounts. All calls returned 1.7 s after a server was started.

Blender (Cycles, 40 frames) and ffmpeg (20 s in real time, to an MP4 with `+faststart` and 500 PNGs) wrote to one mount while its set was down for 60 s, from the third frame. The output was read through
a second mount, and compared with a run on a local disk: ffmpeg's files by their bytes, Blender's by their pixels. One run each:

| mount | outage | Blender | ffmpeg |
|---|---|---|---|
| default | three servers killed | exit 1, 3 of 40 frames | exit 1, 90 of 501 files |
| `outage_timeout=900` | three servers killed | exit 0, 40 identical frames | exit 0, 501 identical files |
| `outage_timeout=900` | two servers frozen | exit 0, 40 identical frames | exit 0, 501 identical files |

`fsck` was clean after each.

## What failed

My first two directed tests of the history passed without their rules. In one the writer had lost its ballot, so only a prepare was in flight; in the other the tombstone was not yet queued when the outage began.

## Incidents

Log lines at each place where a state changes would repeat with every reconnection. Instead one task in each process samples the faults four times a second, and `IncidentLog` logs what has lasted for a second.
A fault that flaps is one incident. The same list goes into `status`.
