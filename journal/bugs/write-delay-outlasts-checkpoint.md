# A write delay outlasted its checkpoint

**Found by** `LateStampTest.TimesStayAndComeQuicklyDuringACatchUpBesideADeadPeer`, after larger messages had shifted its seed.

**Symptom.** One read of a directory's shards took 289 ms at the start of a catch-up, against a limit of 200 ms. The trace showed that the server answered pings, and withheld each reply that waits for the log.

**Cause.** A catch-up that overfills the overlay delays the next batch in proportion. The log slept for that whole delay, although the checkpoint ended earlier.

**Fix.** The end of the checkpoint wakes the log. **Test.** The same test, unchanged. **Cost.** None.
