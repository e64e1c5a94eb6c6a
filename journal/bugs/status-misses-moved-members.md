# `status` called a healthy set unavailable after four replacements

**Found by** two independent model-run tests, of membership and of the operator's tools.

**Symptom.** Once no first member served at its first index, `status` found no voter, `check-stop` and `server replace` refused everything, and the guard of `server recover` passed.

**Cause.** An assumed member was asked only on the set's connection, which names a member index and which a server at another index refuses. The search also ended after four passes.

**Fix.** After that refusal the server is asked without a member index, and the passes continue until no membership changes.

**Test.** `test_commands_find_members_that_have_changed_indexes`. **Cost.** One more pass after replacements.
