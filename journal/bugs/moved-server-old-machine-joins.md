# The old machine of a moved server joined a set

**Found by** an independent model-run test of spares and membership, and one of the commands.

**Symptom.** If a spare had replaced the server before `server replace --address`, the old machine became a spare that `status` did not show, and later voted.

**Cause.** For a server in no set, the command only rewrote the file.

**Fix.** The command also stores the abandoned address on all members that it reaches. They refuse a claim from it, and the old server exits once its set has three copies without it.

**Test.** `test_old_machine_of_a_moved_spare_exits` in `tests/cluster/test_moved_servers.py`.

**Cost.** The command needs one set with a quorum.

**A regression, found by a model-run test of this fix.** A spare that was moved back while one member was down exited at every start. Two members must now refuse an address (`MovedServerTest.ASpareRunsAfterAMoveBackThatAMemberHasMissed`).

**Members with new stores, or that had missed the move,** still let the old machine join. Each move now has a logical clock, and a member that knows any sends all of them each second to its peers and to a random member of any set.
One refusal prevents a claim; an exit still needs two. Tests: `RebuiltMembersRefuseTheOldMachine`, `ASetThatHasMissedTheMoveRefusesTheOldMachine`. Cost: those three requests per second.
