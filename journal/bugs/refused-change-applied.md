# A change that returned EINTR was applied

- **Found by** an independent model-run test of open leads.
- **Symptom.** With `outage_timeout`, on a full set that lost its quorum, an append or rename returned `EINTR` and took effect afterwards. The rename
  left two names with one link, and the cleanup of the temporary name then deleted the frame.
- **Cause.** `Round::ProposeChange` ran the mutators, waited up to 2 s in `ConfirmLackOfSpace`, and only then marked the submissions as in flight. A call
  that left during the wait was told "not applied", and the proposal was sent with its change.
- **Fix.** After that wait the proposal is discarded if a submission has left or the set has no quorum. The only other suspension before the accept,
  `RecallLeases`, follows the mark. The steps after a commit point (`client/commit`, `client/overtaken_changes`, `CreateHardLink`) return `EIO` or succeed.
- **Test.** `FullMemberOutageTest.AppendThatIsRefusedAfterAnInterruptIsNeverApplied`.
- **Cost.** One more prepare in that case.
