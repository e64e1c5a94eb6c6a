# A downgrade that added bytes lost all locks in an outage

- **Found by** an independent model-run test of the known faults.
- **Symptom.** After an outage of 8 s during such a request, the holder had lost a range that the request did not touch.
- **Cause.** With an unknown outcome the client could not tell whether its exclusive bytes were still exclusive, and gave the whole grant
  up.
- **Fix.** The request is two changes: the added bytes, and then the downgrade. Each already survived an unknown outcome.
- **Test.** `LockFaultTest.DowngradeThatAddsBytesKeepsTheOtherLocksInAnOutage`.
- **Cost.** One more round to disk for such a request.
