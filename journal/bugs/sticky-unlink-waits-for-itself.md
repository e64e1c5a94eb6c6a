# An unlink in a sticky directory waited 2 s for itself

- **Found by** an independent model-run test of recorded histories.
- **Symptom.** About 1 to 2% of a user's unlinks of a contended name took 2 s on a healthy cluster.
- **Cause.** A mutator reserved the key on an unconfirmed value. The round then discarded that result and refused the submission as
  contended, but kept the reservation, behind which the same call queued again.
- **Fix.** An attempt that discards the mutators' results clears the reservation.
- **Test.** `NameFaultTest.UnlinkInAStickyDirectoryDoesNotWaitForItsOwnReservation`.
- **Cost.** None.
