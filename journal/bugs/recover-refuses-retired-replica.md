# No command recovered a set from its complete, retired replica

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Both peers lost their disks while a spare copied the records. `server recover` refused the replaced server ("has been replaced") and the spare ("was being rebuilt").

**Cause.** `DeclareSoleSurvivor` refused every retired store, although one keeps its records until it is released or joins again.

**Fix.** A retired store that has voted takes its index back. The command requires an answer from the successor, without a usable replica, because a successor that has voted holds newer changes.

**Test.** `test_recover_uses_a_retired_server_whose_successor_has_no_replica`. **Cost.** None.
