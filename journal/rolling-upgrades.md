# Rolling upgrades

## Problem

Both ends of a connection needed the same wire version, and a server raised its replica format when it started. So each change of a message stopped the whole farm, and
could not be undone. Every planned feature changes messages.

## Choices

| question | options | choice |
|---|---|---|
| How a message grows | Tag all 47 request types; or freeze the positional fields and append a tagged part. | The tagged part. Tagging all stored values had cost about 3% of the CPU of a publish (`tagged-values.md`), and decoders already ignored trailing bytes. |
| Where the fields of all messages go | In the same trailing part; or in one of their own. | Their own, behind a flag in `MessageHeader`. A channel needs the header of a reply before it knows the reply's type, so it cannot find the end of the positional fields. |
| One level for each feature or each release | A level for each feature fixes the order in which features land. A bit set allows any order, but gives the operator and the tests 2^n states. | One for each release. |
| Where the level lives | In a register, which each server copies; or in every message. | In every message. A register needs its set's quorum when a server starts, and leaves open when a process may rely on its copy. With the header, whoever has seen new data has seen its level, also through repair, a handover or a ballot transfer, with no code in any of them. It costs 8 bytes from level 1 on. |
| Where a program is refused | In the greeting; or for each request. | For each request. The greeting misses open connections, needs code in both networks, and would not run in the simulator. |
| The stored version | A field of `ReplicaMetadata`; or a row of its own. | A row. One object in `node.cc` then covers members, spares and retired servers, whereas a spare rebuilds its `ReplicaMetadata` when it joins. |
| Who may raise the required level | Any caller; or the admin key. | The admin key. A render node could otherwise end the time in which a rollback is possible. The price: a server that has missed a forced finalization refuses informed clients until a peer reaches it. |
| How a server tells two keys apart | A fingerprint in the PSK identity; a retry with the other key; a TLS extension. | The extension. With another identity, release 0.2.2 would report a wrong cluster instead of a wrong version, and a retry doubles the handshakes of a restart. |
| The second build for the test | A full build with other headers; a test option; a relink. | A relink with two replaced objects. Those two files are therefore outside the unity batches. |

## Wrong guesses

- The first design kept the levels in `ClusterClient`. A server has at least two of those, and more for short tasks, so the levels moved to `Network`, of which a process has one.
- The first run between two builds never finished its first `heal wait`. `HelloRequest` ended in an optional positional list, which took the new trailing field for its own
  bytes. Only a tagged extension may be optional.
- Closing the connections of older programs at finalization would discard the queued refusal. A server instead replaces each later reply by the refusal.
