# `server recover` chose an epoch below that of an earlier `server adopt`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The survivor had been replaced before the adoption. One old replica then superseded the recovered set.

**Cause.** A regression of the [jump after an adoption](bug-restored-set-has-old-epoch.md): the recovery still added only 3,000.

**Fix.** The recovery takes the epoch that an adoption would, plus 30,000 for up to ten adoptions that ran ahead of the clock.

**Test.** `RecoveryExceedsTheEpochsOfAdoptionsThatTheSurvivorHasMissed`. **Cost.** None.
