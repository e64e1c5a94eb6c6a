# Open files stayed unreported for 30 s after a long partition

- **Found by** an independent model-run test of open leads.
- **Symptom.** After a partition of over 5.5 minutes, a file that was open was deleted 10 s after another mount's unlink, although the
  network worked again.
- **Cause.** After a failed heartbeat the reporter slept for 30 s if a quorum had once stored its versions, although the servers had erased
  the client since.
- **Fix.** The reporter discards a replica's versions once its last successful report is 4.5 minutes old, and then retries every 0.5 s.
- **Test.** `PartitionedClientTest`, in simulated time. Three of its four phases fail without the fix.
- **Cost.** Two requests a second to each replica, from 4.5 minutes into a partition.
