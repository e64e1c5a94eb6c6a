# `Open` returned before the servers had its report

- **Found by** an independent model-run test of the known faults, as the remainder of [an earlier bug](new-open-file-deleted-after-pause.md).
- **Symptom.** In a burst of opens, a client that paused within 10 ms of the last one lost the file if another client removed it.
- **Cause.** Reports are paced, and the call did not wait for its own.
- **Fix.** `open` on a mount and the library's `Open` wait until two replicas have stored the report, and fail without a quorum. A report that a call waits for is not paced.
  A create sends the report together with its accept. After a slow report, a mount checks that the file still exists.
- **Tests.** `test_a_mount_that_freezes_right_after_a_burst_of_opens_keeps_its_files`, and `SilentClientTest.AwaitedReport*`.
- **Cost.** One round to disk for each `Open` of a file that the client has not reported yet. Not timed.
