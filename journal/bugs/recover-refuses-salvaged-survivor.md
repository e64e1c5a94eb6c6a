# No command recovered a set whose survivor had a damaged index

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `server recover`, the survivor salvaged its index, lost 80 of 18,000 rows, and waited for a voting peer for ever. A second `recover` refused.

**Cause.** The command demanded a peer for lost keys, although it declares both peers lost.

**Fix.** It lists the lost keys and ranges in its description of the loss, and makes them absent. The server then sweeps out their blobs, and `repair` removes their names.
The command does not read the whole index, so damage that only the server finds needs a second run. The manual says so.

**Test.** `SetIsRecoveredFromASurvivorThatHasLostRecords`. The finder's script passes. **Cost.** None.
