# The disk of a member was refused after its second move

**Found by** a model-run test of the [fix for the first move](moved-member-disk-refused.md).

**Symptom.** After a second `server replace --address`, or one that followed a recovery or an adoption, the member's intact disk did not vote. With a peer down, the set stayed down.

**Cause.** Such a move drew a new member id, because an outdated copy of the disk may exist, and one peer alone may be unable to tell it from the current one.

**Fix.** The move still draws a new id, which stops every copy. Both peers then pass the record barrier in the new epoch, and a second change restores the old id.
Each acknowledged record is then on both peers, so any copy forms a correct quorum with either. If the command dies, or the barrier does not end within the operation timeout,
the new id stays and the disk is rebuilt: nothing then shows that it is current. The command warns of the timeout.

**Tests.** `TheDiskOfAMemberFollowsASecondMove`, `test_disk_of_a_member_follows_two_moves`. `TheOutdatedDiskOfAMemberThatMovesBackDoesNotVote` demanded the refusal itself.
Its scenario now checks the read (`TheOutdatedDiskOfAMemberThatMovesBackHidesNoFile`), and the refusal without the barrier (`AnOutdatedDiskDoesNotVoteUnlessThePeersHaveAllRecords`).

**Cost.** One more epoch and two barriers for such a move.

**A gap, found by an independent model-run test of this fix.** Without `server adopt`, the server compared its address with the stored one and exited. It now does that at the first header of a peer, without which it cannot vote.
An old machine that reaches no peer therefore stays `starting` instead of exiting.
