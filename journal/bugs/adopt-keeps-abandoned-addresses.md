# `server adopt` kept the ban on an abandoned address

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `server replace --address`, the cluster was adopted with a configuration that gave a spare its first address again. That spare never became free.

**Cause.** The command dropped the addresses of the membership, but not the stored moves.

**Fix.** It also erases the moves away from the configured addresses. A member that was not adopted sends them again, so one outdated configuration lifts no ban.

**Test.** `test_adopt_makes_an_abandoned_address_usable_again`. **Cost.** None.
