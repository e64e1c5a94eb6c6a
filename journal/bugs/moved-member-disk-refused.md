# The intact disk of a moved member was refused

**Found by** an independent model-run test of the operator's commands.

**Symptom.** After `server replace --address` and the loss of a peer's disk, the member's disk was taken for outdated at the new address, and the set stayed down.

**Cause.** The move drew a new member id that no store had.

**Fix.** A move changes only the address. That already stops the old machine, and an empty disk draws its own id when it joins.

**Test.** `RetiredServerTest.TheDiskOfAMovedMemberRestoresTheQuorum`.

**Cost.** None.

**A regression, found by a model-run test of this fix.** A member that was moved with a copy of its disk, and then back, voted with the outdated original, and a read returned old data. Only the first move of a store now keeps its id. A moved member has a cause of its own, so the disk of a spare that an operator has installed can follow a move too (`TheDiskOfAMemberThatAnOperatorInstalledFollowsAMove`). A [second move](second-move-refuses-disk.md) was fixed later.
