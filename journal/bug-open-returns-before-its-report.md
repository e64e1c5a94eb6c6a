# `Open` returned before the servers had its report

- **Found by** an independent model-run test of the known faults, as the remainder of [an earlier bug](bug-new-open-file-deleted-after-pause.md).
- **Symptom.** In a burst of opens, a client that paused within 10 ms of the last one lost the file if another client removed it.
- **Cause.** Reports are paced, and the call did not wait for its own.
- **Fix.** The library's `Open` waits until two replicas have stored the report, and fails without a quorum. A report that a call waits for is not paced.
- **Left.** A mount does not wait yet: `KnownIssueFileSurvivesAPauseRightAfterABurstOfOpens`.
- **Test.** `SilentClientTest.AwaitedReportIsNotDelayedByABurstOfOpens`, of the wait itself. The pause was not repeated on real processes.
- **Cost.** One round to disk for each `Open` of a file that the client has not reported yet. Not timed.
