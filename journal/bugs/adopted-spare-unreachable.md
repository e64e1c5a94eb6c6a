# A former spare's disk did not restore its set at a new address

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `server adopt` and an edit of the file, the survivor kept using the old address, and the set stayed down beside two intact disks.

**Cause.** `adopt` clears the stored address only in the adopted store, and a membership of the same epoch is never merged.

**Fix.** A peer that cannot reach the member, and gets its hello with a cleared address, connects to the address in its own file. Once both vote, the adopted member proposes its address in a new epoch. The proposal alone failed: the survivor does not vote until it has reached a peer.

**Test.** `MovedServerTest.TheAdoptedDiskOfAFormerSpareRestoresTheQuorumAtANewAddress`.

**Cost.** One epoch.
