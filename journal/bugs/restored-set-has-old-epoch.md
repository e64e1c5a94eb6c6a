# A set that was restored to an older epoch got no spares

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A spare replaced a member, and the set was then restored from earlier backups. A spare that had kept running never joined it again.

**Cause.** A process keeps the highest epoch that it has seen of each set, and the restored set was below that for ever.

**Fix.** `server adopt` stores a minimum epoch: the seconds since 2026, or 3,000 more than the store's if that is higher. Once all three members vote in one epoch, the adopted one
proposes the same members in that epoch. The command cannot raise the epoch by itself, as `server recover` does, because one outdated copy would then supersede a working set.

**Test.** `test_set_that_is_restored_to_an_older_epoch_gets_spares`. **Cost.** One change of the epoch after each `server adopt`, and large epochs in the logs.
