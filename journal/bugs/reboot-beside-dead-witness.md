# The death of one machine stopped a rebooting peer

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** If the witness of a shutdown died during the reboot, two intact members stayed down until an operator acted.

**Cause.** Two starts from one image must meet a common server, or a rollback goes unnoticed. With only two peers, that is one particular peer.

**Fix.** A shutdown registers with a third witness, a spare or a server of another set, and the next start needs any two of the three. Any two starts from one image therefore share a witness that has stored the first.

- The witness keeps one row for each member, and refuses a start that it has no row for. So an emptied witness never passes a rollback.
- Both peers suffice, so a start never depends on another set. The witness answers in any state in which its store is open.
- Beside a peer that is already dead, the shutdown names only the other peer, which the set needs anyway.
- The witness shares no failure domain with a peer, and no host with a member unless all three do. One that has joined the set does not count twice.
- An older program would start with one peer's check, so this needs feature level 1.

| option | verdict |
|---|---|
| A register in another set | It needs that set's quorum after a site-wide restart, or a fallback to the peer that does not intersect it. It does not help one set with a spare. |
| Either peer, by an option that excludes snapshots | A weaker promise. |
| **Two of three single servers** | Chosen. |

**Found in the fix** by an independent model-run test. A peer that answered 100 ms late counted as dead, and now gets 2 s. A sample of 8 servers could miss the only fitting one, and three racks had none. All servers are now asked, 8 at a time, and the member's own domain is allowed.

**Limit.** One set without a spare, or a cluster on three machines, still has a single witness. No rule can do better there: the quorums {peer 1} and {peer 2} do not intersect.

**Test.** `reboot_waits_for_dead_witness.py`, and `WitnessTest`, which has the loss of each server, a site-wide restart, and a rollback with each of the two rules removed. `month_simulator --no-power-cuts` fails if an operator is needed.
**Cost.** A shutdown waits up to 2 s for a peer that has just died, and 5 s for a third witness. If a peer and the third witness both fail during a reboot, the start waits, which it did before only for one of the two peers.
