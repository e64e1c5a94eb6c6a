# Two spares of one host joined the same set if they had no `failure_domain`

**Found by** an independent model-run test of the operator's tools, by reading; then reproduced.

**Symptom.** In a cluster with failure domains, one host came to hold two members of a set, and `status` had no note.

**Cause.** A server without a domain passed every comparison. Only `format cluster` used the host's name as the default.

**Fix.** If the file sets any domain, that default also applies to servers that were added by an edit. A file without domains, as for a cluster on one machine, still has no constraint.

**Test.** `test_two_spares_of_one_host_without_a_domain_do_not_join_one_set`. **Cost.** None.
