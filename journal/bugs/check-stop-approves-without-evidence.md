# `check-stop` approved every server that it found in no set

**Found by** two independent model-run tests, of the operator's tools and of earlier leads.

**Symptom.** It said "Safe to stop" for a former spare whose set it had not reached, and for a replaced server whose records were the set's only way back to a quorum.

**Cause.** A server in no reported membership counted as a spare, and a set that had not answered was reported with its initial members.

**Fix.** Only a server that answers as a free spare needs no evidence. For a retired one, two members of its set must pass the checks and barriers of an ordinary stop. For one without a known role, every incomplete set must.

**Tests.** `test_check_stop_refuses_a_former_spare_of_an_unreachable_set`, `test_check_stop_refuses_a_retired_server_that_its_set_needs`.

**Cost.** The stop of a dead spare is refused while any set has no quorum.
