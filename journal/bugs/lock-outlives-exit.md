# A lock outlived the process that held many

- **Found by** an independent model-run test of the client's protocol.
- **Symptom.** A non-blocking `flock` gave `EAGAIN` after the only holder, a job with 800 locked files, had exited (60 of 60 exits).
- **Cause.** An exit sends all its FLUSH requests before any RELEASE. The closing mark, which makes a contender wait, ended 100 ms after
  each FLUSH.
- **Fix.** The marks of one owner end together, 100 ms after its last close or release of a locked file.
- **Test.** `LockFaultTest.RequestWaitsForTheReleasesOfAProcessThatHeldManyLocks`.
- **Cost.** If a process closes a duplicate of a locked descriptor, and keeps closing other locked files, a non-blocking contender waits 1 s
  for its `EAGAIN`.
