# Slot maps with equal versions were never merged

**Found by** `simulator --recoveries`, seed 208.

**Symptom.** An idle client never learned that the slot of its open file had moved, so the slot was never released.

**Cause.** A process fetches a slot map only if its version, the sum of the move ids, is higher. Two sets that each lacked one of the other's last moves had equal sums, and the client had the map of the wrong one.

**Fix.** The gossip's visit of a server also fetches the ranges whose digests differ. The merged map has a higher version, which clients then fetch.

**Test.** `SlotMapGossipTest`. **Cost.** In a cluster that has moved a slot, each server sends one more small request every 5 s.
