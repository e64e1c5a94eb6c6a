# A restored cluster erased the only copy of a slot

**Found by** two independent model-run reviews, of the protocol and of the suspected losses.

**Symptom.** A set that was restored from a backup of an import gave slots to a source that had erased them, and then erased its own copy: 86 of 432 files were lost.
After a restore of all sets, a spare's newer slot map made one set erase slots that no other set had: 16 of 2,000 files. `repair` exited with 0 both times.

**Cause.** Two flags stood for proofs. `needs_release` was read as "has the records", but outlasts the erasure. A `moved` gate was read as "the destination has opened", but a recovery writes such gates from gossip.

**Fix.** The invariant: *a copy is erased only after its set has read, in the chosen gate of the slot's owner, that a newer copy is there, and a slot never returns to a copy whose erasure has begun.*

- The releaser passes the barriers of the slot's present owner, reads its gate, and requires a later arrival than its own. A removed destination is no proof any more.
- It then sets `erased_move_id` in its own gate. A return is a compare-and-swap on the same register, so only one of the two wins.
- A set that has lost a move ranks all copies: the complete one that arrived last, and otherwise an import. That also covers a set that returns to an *earlier* ownership of the slot, which used to serve its old copy while the newer one was erased.

`LeaveRemovedSet` and `CheckRelease` erased a store because a layout had removed its set. After a restore, that layout can be of the abandoned history. An adopted store that still holds slots is now kept. I found this by reading. `RemovedRestoredSetTest` covers the first of the two.

**Limits.** An older mover sets no `erased_move_id`, so the first symptom remains possible until the sources run this release. Two copies of a slot are never merged: if a set is restored to a state that is older than its owner's, or owns a slot of which its survivor missed imports,
the owner's state wins, as for any rollback. [Two rarer losses](../recoveries-in-the-simulator.md#what-it-found) are still open. A spare of an abandoned history still spreads its layout, so the manual has the operator empty it.

**Tests.** `simulator --recoveries` fails without `ErasureIsRecorded` or `ReleaseReadsOwnerGate`. The scripts `gates/restored_import_is_erased.py` and `protocol/restored_sets_erase_their_only_copy.py` pass.
The simulator also found that a restored destination kept its grace period for ever if the slot had begun to return to its source. Gate recovery now ends it.
It also found an import that could never be cancelled, because its recovered source had used the same move id for another set (`ReusedMoveIdTest`).

**Cost.** One read and one write of a gate for each released slot.
