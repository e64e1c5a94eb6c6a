# The intact disk of a moved member was refused

**Found by** an independent model-run test of the operator's commands.

**Symptom.** After `server replace --address` and the loss of a peer's disk, the member's disk was taken for outdated at the new address, and the set stayed down.

**Cause.** The move drew a new member id that no store had.

**Fix.** A move changes only the address. That already stops the old machine, and an empty disk draws its own id when it joins.

**Test.** `RetiredServerTest.TheDiskOfAMovedMemberRestoresTheQuorum`.

**Cost.** None.
