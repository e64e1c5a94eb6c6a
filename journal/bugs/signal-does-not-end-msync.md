# A caught signal did not end `msync` or `close` in an outage

- **Found by** an independent model-run test of the mount.
- **Symptom.** With `outage_timeout`, both calls on a file with a changed mapping still waited 10 s after the signal.
- **Cause.** They waited in the kernel for a writeback, which is a background request and gets no interrupt.
- **Fix.** Since the mount [keeps written-back pages](outage-discards-mapped-pages.md), it answers the writeback, and the call waits in an interruptible `FSYNC` or `FLUSH`.
  It gives `EIO`, and the page is saved after the outage.
- **Test.** `test_caught_signal_ends_the_save_of_a_mapping_in_an_outage` fails with 8e6d415. The finder's script can still report the bug: after the interrupted call, its job
  waits in a new `close`, that of the descriptor which Python's `mmap` has duplicated.
- **Cost.** None beyond that of the kept pages.
