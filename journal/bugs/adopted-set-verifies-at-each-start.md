# An adopted set stopped beside the outage of another

**Found by** an independent model-run test of the journal's admitted limits.

**Symptom.** Between `server adopt` and `repair`, each member that restarted during another set's outage served no slot, also one that was never adopted, while `status` showed it voting.

**Cause.** The gates were verified at every start while the *set* awaited `repair`, although only the rollback of a *store* calls for it.

**Fix.** A store records the member, adoption and recovery for which its gates have agreed with the other sets, and skips the wait while those are unchanged.
A server that does wait reports an incident, and `status` counts it as serving nothing.

**Test.** `listed/adopted_set_stops_beside_other_outage.py`, and `test_restored_growth.py` for `status`. **Cost.** One row.
