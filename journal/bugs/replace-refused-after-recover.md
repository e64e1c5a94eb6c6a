# After `server recover`, `server replace` could not give a lost member's index to a spare

**Found by** an independent model-run test of the operator's tools, by reading; then reproduced.

**Symptom.** The command refused, because the other lost member did not vote. The set stayed unavailable for `replace_after_seconds`.

**Cause.** The command required two voting peers, although a spare accepts a sole survivor as its source.

**Fix.** The command applies the spare's rule.

**Test.** `test_spares_replace_the_lost_members_after_recover`. **Cost.** None.
