# `server recover` chose an epoch below that of an earlier `server adopt`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The survivor had been replaced before the adoption. One old replica then superseded the recovered set.

**Cause.** A regression of the [jump after an adoption](restored-set-has-old-epoch.md): the recovery still added only 3,000.

**Fix.** Both commands take the seconds since 2026, and at least 10 more than the store's epoch. The margin is 3,000 only if the clock is that far behind the epoch.
Their order thus depends on the wall clocks of the machines.

**Test.** `RecoveryExceedsTheEpochsOfAdoptionsThatTheSurvivorHasMissed`. **Cost.** None.

**A regression, found by a model-run test of this fix.** The first version added 30,000 to a recovery. Backups that were adopted in the next 8 hours stayed below it, and its old disks superseded them
(`AdoptionExceedsTheEpochOfARecoveryThatTheBackupsHaveMissed`).
