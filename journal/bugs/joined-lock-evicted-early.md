# A joined shared lock was lost after 7 s of silence

- **Found by** an independent model-run test of the client's protocol.
- **Symptom.** The last member of a joined holder lost its lock in a freeze of 7.8 s (6 of 128 locks), although 8 s are promised.
- **Cause.** A member checked every 2 s, and skipped its renewal if the count had changed since its previous check. The last renewal could
  be 4.5 s old.
- **Fix.** Members check three times as often. That alone raised the renewals of a herd on slow disks to 140 in 20 s, above the limit of its
  test, so a member's turn also writes nothing if another has renewed since its check.
- **Test.** `JoinedLockTest`. Two of its eight phases fail without the fix.
- **Cost.** A member reads the inode every 0.67 s instead of every 2 s, and a joined holder is renewed up to three times as often.
