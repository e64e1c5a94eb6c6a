# A mount kept 300 to 500 bytes for each exited thread

- **Found by:** an independent model-run test of the clients, with `outage_timeout=86400`.
- **Cause:** A thread's history lasted a minute plus that timeout, so that a call which queues in the kernel during an outage keeps its age.
- **Fix:** The timeout counts only while a call has waited for an outage within the last minute.
- **Test:** The tester's measurement of 30,000 threads in 150 s. The repository has no test, because it would compare resident memory over minutes.
- **Cost:** None known.
