# A spare with an old client key took over

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The spare became a voting member that no client could use, so one more failure stopped the set. No other spare replaced it.

**Cause.** Servers connect to each other with the admin key, so nothing compared their client keys.

**Fix.** Before it claims an index, a spare connects to a voting peer with its client key. If none accepts that, it logs the cause and replaces no member.

**Test.** `test_spare_with_another_client_key_replaces_no_member`. **Cost.** One connection before each replacement.
