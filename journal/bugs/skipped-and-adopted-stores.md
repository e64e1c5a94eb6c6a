# Commands gave up acknowledged writes, and one wait had no end

**Found by** independent model-run tests of the admitted bugs and of reboots.

**Symptom.** After a disk had lost a write whose other holder was down, `server replace` and `server adopt` exited with 0, and reads returned old content. A replaced holder erased the only copy 20 ms after its start.
After a power cut during a takeover, `server replace` refused to end the wait that `status` told the operator to end.

**Cause.** The skip was only in memory. `adopt` trusted any log. The command demanded that both peers had voted before, although a learner waits too.

**Fix.** A server erases its store only if its set has never voted without it, or has all of its records.

- The skip needs `--accept-data-loss`. No test of the state can replace the flag, because [the harmful run equals a harmless one](../admission.md#what-no-algorithm-can-detect).
- Both peers store the skipped member's id and report it, and a joining server copies the list. A retired server that finds its id there compares its records with a quorum's. While it has one that the set may lack, it neither erases nor rejoins, and `status` says so.
- A key that the set lacks, or has with another value and a higher version, counts only if some peer was not known to hold it. It may also have been deleted or overwritten since, so the comparison errs towards keeping the store.
- `server adopt` leaves a log that does not end at a shutdown unproven, so it needs both peers. `--accept-data-loss` gives the earlier behaviour. The command always says what an old copy gives up.
- A learner that waits for the server counts as a peer.

**Found in the fix** by an independent model-run test. The first members all have the id 0, and no skip was ever cleared, so one skip made every later replaced member keep its store. The mark now includes the server index, and ends when the member has returned and passed a barrier.
The first comparison took a higher version for proof, but the repair of a lagging peer writes the older value with a higher ballot. It now compares values. That repair also supersedes the write of a skipped server that returns as a member, which stays open; the flag has accepted that loss.

**Rejected.** Handing the versions over could revive a deleted name whose tombstone is gone. The recovery counts would have shown a skip without a new field, but every power cut raises them, so ordinary retired servers would have been kept.

**Test.** `commands_give_up_writes_without_flag.py`, `wait_cannot_be_ended_during_replacement.py` (which gained the flag), and the two `WitnessTest.ASkippedServer` tests.
**Cost.** One full scan by a skipped server. Under load, one that is replaced usually keeps its store until an operator empties it.

## The simulator's operator

A skipped server that a spare has replaced cannot prove that its peers had a record which clients have overwritten since. It keeps its store and asks for an operator even if no disk has lost a write: in 2 of 5,000 ordinary seeds and 2 of 800 with moves. The final check waited for that spare for ever. Its operator now empties the directory, as the status says, and the history check still requires every acknowledged write.
