# A job at its user's process limit killed that user's mount

Found by an independent model-run test of the mount.

**Symptom.** `lseek` gave ECHILD, and the mount exited.

**Cause.** The notifier started a thread for each notification, and did not catch the failure.

**Fix.** It keeps four threads, starts more on demand, and queues a notification if it cannot.

**Test.** `test_notification_needs_no_new_thread`.

**Cost.** Four idle threads.
