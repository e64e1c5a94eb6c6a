# Whole-value accepts instead of deltas

**Problem.** The starting design pipelines deltas: a replica may apply one only on its exact predecessor, and only when
it has the blob of every write since the last version that it knows to be chosen. Its model needs five rules for that
(`delta_needs_exact_predecessor`, `overwritten_blobs_required`, `install_waits_for_blobs`, `promise_checked_at_install`,
`learner_copies_unchosen_blobs`), and a stale replica must fetch from a peer in the middle of a foreground write. That
fetch is exactly the way in which repair can stall a writer.

I ran both models first: all 44 register counterexamples and all 29 namespace mutations reproduce.

**Options** (reasoned, not benchmarked against each other)

1. Deltas with catch-up, as designed. Small messages, deep pipelines, the five rules.
2. Extents as server-side rows under a replicated header. Catch-up needs a diff of two row sets, and rollback of an
   unchosen write.
3. One accept in flight per key and proposer, carrying the whole value and its new blobs. Changes that queue behind it are
   combined into the next accept, which replaces pipelining.

**Choice: 3.** Its invariant is that a value is derived only from a chosen value. Every accept is then self-contained, a
replica never fetches in the foreground, and sequence n + 1 proves that n was chosen. If a prepare finds an unchosen value,
the *client* rewrites it with its blobs. The cost is a value that must stay small; see extent-map.md.

**Consequences that I had not expected**

- Operation ids shrink to "the latest change of each recent proposer", because a proposer has only one in doubt.
- "Chosen" needs no flag of its own: a cleared pending mark says that a peer holds the same version.
- With that bit in replies, a read or prepare that pairs a current replica with a stale one needs no repair. That is the
  state of a set with one server down and one just returned.
- A learner never has to install an unchosen version. Where its peers disagree it runs an ordinary read. Working through
  rmdir showed that copying the higher version, as designed, could make a lone create look chosen under a closed guard.
- A forced rewrite must not ask for blobs that were overwritten inside their own accept: they may be freed, and the key
  would be stuck for good. Rewrites carry referenced blobs only, and none if the base is chosen.

**Clock.** A hybrid clock lets one client with a wrong wall clock age every tombstone and author list at once. Nothing in
the protocol needs the date, so the clock is monotonic time plus the highest value seen.
