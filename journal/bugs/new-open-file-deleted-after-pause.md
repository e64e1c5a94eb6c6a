# A new open file was deleted after a pause of 20 s

- **Found by** an independent model-run test of the known faults.
- **Symptom.** A mount paused within a second of creating a file. If it had unlinked the file, as `tmpfile` does, or another mount replaced
  it, the descriptor gave `ESTALE`.
- **Cause.** The report of a new file was deferred by 0.5 to 1 s, so that a publish sent none.
- **Fix.** A new file is reported as it is opened, like an existing one. An unlink of a file that the client has open also waits until a
  quorum has the report.
- **Left.** `open` does not wait for its report. In a burst, a pause within 10 ms of the open can still lose a file that another mount
  removes. That was [fixed later](open-returns-before-its-report.md).
- **Test.** `SilentClientTest.NewFileSurvivesAPauseRightAfterItsCreation`. The test that a short publish sends no report asserted the bug;
  it now asserts that for `ReportMode::kDeferred`, which `PublishFile` and directories use.
- **Cost.** A publish through a mount or `Open` sends up to two more requests to each replica, for the open and the close, each with a log
  write. A client sends a replica at most 100 a second. The call does not wait for them. Not timed.
