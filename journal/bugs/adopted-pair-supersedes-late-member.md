# Two adopted backups made a late member erase newer data

**Found by** a model-run review of the epochs after an adoption, and then shown on real processes.

**Symptom.** Two servers returned to backups with `server adopt` while the third was down. When that one started with a later file, it
- erased its store, if a spare had replaced it;
- set it aside and rebuilt, if its disk had been replaced after the backup;
- voted beside the pair, if their logs had outgrown the positions that it remembered. `fsck` then found the file on one server only.

**Cause.** A backup starts a second history. Epochs and log positions order the states of one history only.

**Fix.** `server adopt` records the store's member id, epoch and log position, and the members exchange these records. A store that has seen a later state than a record that it does not know
refuses the adopted stores while it is a member. If it is none any more, it is neither erased nor rebuilt, and `status` tells the operator to choose a history.
The store compares with its last membership that came with a peer's records, because a search or a proposal brings one without them.
Quarantining every store that has missed an adoption was rejected: each move of a whole cluster would cause that.

**Limit.** The other direction is unchanged. If two members of the first history return with a higher epoch, they are the set, and the restored pair rebuilds from them. The manual forbids starting them.

**Tests.** `test_late_member_that_an_adopted_pair_supersedes_keeps_its_store`, `test_late_member_refuses_an_adopted_pair_whose_logs_have_grown`.

**Cost.** 28 bytes for each adoption in the metadata row, the hello and the status. Release 0.2.0 ignores them, and its own adoptions have no record.
That stays open (`KnownIssueLateServerKeepsItsStoreAfterAnUnrecordedAdoption`): the adopted store overwrites the backup's epoch and position once it runs, so no later release can derive the record.

**A gap, found by an independent model-run test of this fix.** The header that stops a lost replica has no records. If the adopted disk had since been replaced, that header overwrote the late server's position of it,
and the server erased its store in 3 of 4 runs. A former member now changes no position (`AFenceLeavesTheEvidenceOfAnOutdatedAdoption`).

**A false report, found by the same test.** A store that had lived through an adoption on release 0.2.0 was later called newer. One that has reached the adoption's minimum epoch no longer is
(`AStoreThatHasReachedTheMinimumEpochIsNotNewer`). That relies on the wall clocks, as the order of adoptions and recoveries does.
