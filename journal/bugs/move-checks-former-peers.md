# A move was refused because of a former peer's failure domain

**Found by** an independent model-run test of the spares.

**Symptom.** After a spare had replaced server 2, `server replace --address` refused to move server 1 into the domain of server 2.

**Cause.** The configuration required different domains within each entry of `sets`, which lists only the initial members.

**Fix.** A configuration with spares loads without that rule, and `format server` checks it instead. The move already compared with the current peers.

**Test.** `test_move_ignores_the_domain_of_a_former_peer`. **Cost.** With spares, a later edit that puts two members into one domain gives a note in `status`, and no error.
