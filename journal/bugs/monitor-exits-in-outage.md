# A running monitor exited in an outage

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With two servers down and a wrong key on the third, the monitor exited with `authentication failed`.

**Cause.** Every poll took a rejection without any answer for a wrong key of its own.

**Fix.** Only the first poll does.

**Test.** `test_monitor_outlives_an_outage_beside_a_wrong_key`. The finder's script passes. **Cost.** None.
