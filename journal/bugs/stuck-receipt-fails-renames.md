# One receipt that needed a dead set failed racing renames on a healthy one

- **Found by** an independent model-run test of the core.
- **Symptom.** 141 of 8,619 renames by 80 clients onto one name gave `EROFS`, after the first had replaced a file of a set without a quorum.
- **Cause.** An update that finds 64 receipts first settles them, all or none, and returned that error. Servers also settled all or none.
- **Fix.** The update skips the receipts that need a set without a quorum, stops waiting when it notices such a set, and ignores errors. Servers settle the two groups separately.
- **Test.** `NameOutageWaitTest.ReceiptThatNeedsADeadSetBlocksNoRenameOnAHealthyOne`.
- **Left.** An update that finds the limit of 1,024 receipts still needs all of their sets.
- **Cost.** No further request.
