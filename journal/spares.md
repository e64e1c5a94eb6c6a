# Spares

**Problem.** A dead disk stayed dead until a person replaced it, while its peers reboot daily. The chance of an outage was 31% after four hours.

The design is in [architecture.md](../docs/architecture.md#membership), and the choice of a membership in [membership.md](membership.md). It began as a
model-checked proposal in which the members ask spares for help, and a live replacement first mirrors the old server. `models/membership` is that model, changed to match the code.

## What differs from the proposal

| change | why | result |
|---|---|---|
| Spares poll the members, and nobody asks them. | The limit on mass silence needs a view of the whole cluster anyway. An empty disk, a spare and a retired server are then one loop. | Kept. It costs each server one status request a second for each spare. Racing spares settle it in Paxos. |
| No mirror. A learner copies both peers, and takes the predecessor's records only if a peer fails. | The mirror needs marks for each claim, and three safety rules of its own. | Kept. In a live replacement, new changes have two copies until the spare votes. Older data always has three. |
| A learner may change between its two sources, and keeps the higher record. | A restart of the copy would need a discard. | Passes the model (`kInterruptedCopies`). |
| A handover without blobs, which the audit would fetch later. | Less code. | **Failed** in 12 steps: only C has an unchosen write, hands over, and loses its disk. The key then never progresses. |
| A member reads blobs only from its direct predecessor. | It knows that address already. | **Failed** in 46 random steps: a member is replaced before it has copied its blobs, and the last copy is two replacements back. Retired servers now offer their blobs to all members. |
| No gossip of all memberships. A client that reaches no member asks the servers of its file. | Every member is in that file, unless it was added later. | Kept. There is no cache of the map on disk and no DNS seed. |

`peers_install_first`, `install_is_durable` and `predecessor_retires_first` have no `SafetyRule`, because no single condition enforces them. A learner sees a peer vote only in the reply
to a hello, which has installed the epoch. A retired server answers only after it has reopened its store. A claim has no timer to remove.

## The server that returns after two hours

A spare needs days for 25 TB, so the returning server almost always has more. It claims its own index back if the spare replaced it for silence, votes, and has fewer bytes.

| option | verdict |
|---|---|
| Keep its records, and catch up from the peers' marks | Unsafe. The marks now describe the spare, and the peers have dropped tombstones. The model revives a deleted file in 24 steps. |
| Let the spare copy from it | Still 25 TB. |
| **Discard the records, keep the blobs, rebuild as a learner** | Chosen. The cost is one copy of the index, the missed blobs, and a local sweep. |

In the simulator it held 400 files of 64 KiB (26 MB), missed 15 (983 kB), and received 1.2 MB in all. The model's `rejoin` scenario visits 645,838 states, and
checks that it copies no blob that it had. A sweep before the copy of the records loses a blob.

It waits until the spare votes, because until then the spare may need its records.

## `replace_after_seconds`

900 s is provisional. A server with many disks boots in about five minutes. With two peers that reboot daily, a reboot falls into a wait of 15 minutes with a
chance of 2%, and then stops the set for its length. A needless replacement is cheap, since the server takes its index back.

## Limits

- The replacement of a learner is a fault of its own: its successor has no predecessor to take over from. The loss of a peer's disk at that time needs `server recover`.
  Random seeds therefore have either a short `replace_after` or damaged disks, and scripted runs combine the two.
- A key that one peer has lost to a damaged index, and the other one missed, needs the handover. One seed in 160,000 showed that a single attempt is not enough, so after an
  operator's replacement the learner tries for `replace_after`. A predecessor that returns once its successor votes cannot restore such a key.
- Clients do not read from a retired server. A blob that only it has gives EIO until a member has copied it.
- A spare measures silence from its own start, so its reboot delays its decision.
- Growth needs the split of a set, and several sets on one server. Neither is modelled.
