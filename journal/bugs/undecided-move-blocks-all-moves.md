# One undecided directory move blocked all others

- **Found by** an independent model-run test of names.
- **Symptom.** After a set had lost its quorum during a directory move into it, every directory move of the cluster gave `EROFS` until the set returned.
- **Cause.** A move takes the move lock only once the previous holder is settled, which needs the sets of its destination and of its directory.
- **Fix.** The next move shifts such a holder into a list in the lock. An ancestor check that does not pass a listed directory has the same result for both outcomes of that move.
  One that does settles the move first, and starts again. In any cycle, the move with the highest sequence number would have passed the other moved directories, so it cannot commit.
  A deferred move is not fenced, so it repeats an ancestor check that has failed, unless it still holds the lock.
- **Tests.** `NameFaultTest.DirectoryMoveOnAHealthySetSucceedsBesideAnUndecidedMove` and `DeferredMoveStillPreventsACycle`.
- **Cost.** Two new fields in the move lock, and two reads for a move that finds a holder. With 16 deferred moves that cannot be settled, moves fail as before (`KnownIssueDirectoryMoveOnAHealthySetSucceedsAtTheLimitOfDeferredMoves`). Released servers refuse a longer list.
- **A regression of the first version**, found by an independent model-run test of it: a move that had been settled stayed in the list, so a second outage of that set failed later moves. The settlement now erases it (`DeferredMoveTest.SettlementErasesTheDeferredMove`).
