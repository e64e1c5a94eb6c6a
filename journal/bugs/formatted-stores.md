# A formatted disk finalized an upgrade, or served an empty set

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** `format server` of a later release on one replacement disk raised the required feature level of the whole cluster, which locked out every older mount. Two formatted replacements beside a stopped survivor formed an empty set, answered ENOENT and acknowledged writes.

**Cause.** `format server` stored its program's level, and made a voter that needed only one peer.

**Fix.** A formatted store never raises the cluster's level, and forms no set of which a member's store is left.

- `format cluster` writes `initial_feature_level` into `cluster.toml`, and `format server` stores that. A file of 0.3.0 means level 0.
- The store is marked as newly formatted until its first vote, for which both peers must answer with a store. An empty or damaged peer does not count, because the set may live on a spare or in the damaged store. No command ends that wait.
- If a peer has voted already, the store also replaces its lost votes, as after a power cut. `server recover` does not take a marked store for a replica.
- Release 0.3.0 keeps the mark when it votes, as an independent model-run test found, so the mark is ignored once the store has announced a position.

**Rejected.** Raising the level when a set forms for the first time needs no key, but three formatted disks of one set would still finalize an upgrade.

**Limit.** If all three disks of a set are formatted again, nothing in it remembers that it has run, and it serves as an empty set.

A disk that is lost while a set forms stops that set until it is formatted again, which is a new known issue. The random seeds destroy disks at that moment, and about 12% of them hung,
as did seed 68 of `--moves --locks`. They therefore run without this rule, which makes them weaker for the forming of a set.

**Test.** `format_of_next_release_finalizes_upgrade.py`, `formatted_replacements_serve_empty_set.py`, and `WitnessTest.FormattedReplacementsServeOnlyIfTheyDoNotNeedBothPeers`.
**Cost.** A new set needs all three servers once. Release 0.3.0 refuses the file of a new cluster, which has level 1 anyway.
