# A paused import kept its set degraded

**Found by** an independent model-run test of reboots and spares.

**Symptom.** After a disk replacement at the destination of a paused move, the new server was catching up on one file for the whole pause, so no spare replaced a flapping member.

**Cause.** The new member had the record of a half-imported file, and only the next attempt of the move would bring its blobs.

**Fix.** A change of the members restarts a move anyway, so during a pause the destination cancels such an import. A pause no longer delays the erasure of a cancelled import.

**Test.** `reboots/paused_move_disables_spares.py`. **Cost.** None.
