# `server recover` counted a running peer as lost if it rejected the connection

**Found by** an independent model-run test of the operator's tools, by reading; then reproduced.

**Symptom.** With a peer that ran with another admin key, and a second set that answered, `recover` succeeded and gave up that peer's writes.

**Cause.** The guard looked only at the servers that returned a status.

**Fix.** `recover` refuses while any server of the configuration rejects the key, the wire version or the identity, because it cannot learn that server's role.
A peer that is stopped or does not answer still counts as lost.

**Test.** `test_recover_refuses_while_a_peer_rejects_the_admin_key`. **Cost.** Such a server must be corrected or stopped first, also if it belongs to another set.
