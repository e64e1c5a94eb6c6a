# `server recover` told the operator to erase members of another set

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The survivor was a backup whose peers had since been replaced and had joined another set. The printed steps emptied their directories, and that set lost its quorum.

**Cause.** The recovery kept the server indexes that the survivor had stored.

**Fix.** A peer that the running servers place in another set is exchanged for a server outside those sets, preferably one that answers.
It has no evidence for a set of which no server answers.

**Test.** `test_recover_names_no_member_of_another_set`. **Cost.** None.
