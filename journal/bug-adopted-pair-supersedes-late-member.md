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
