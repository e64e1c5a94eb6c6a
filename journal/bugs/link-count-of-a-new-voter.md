# Link counts were wrong when a rebuilt server began to vote

- **Found by** an independent model-run test of the core.
- **Symptom.** For a fraction of a second, a mount saw link counts that lacked its own `mkdir` or `rmdir`, after 5 of 22 rebuilds.
- **Cause.** A log of the replies showed an accept that one old replica and the new voter had answered. The new voter reported both peers as lagging, because it had no confirmation yet.
  The old one no longer reported it, because its report covers only older changes. The new voter had adopted the list of changes without all of its entries, so only the counts differed, and its count won.
- **Fix.** If one of only two replies is from a lagging replica and has another count, the count is unknown. The client then asks the third replica, or counts the entries.
- **Test.** `ShardSummaryTest.CountIsUnknownIfANewVoterDiffersFromTheOnlyOtherReply`.
- **Cost.** While one replica is down and another catches up, shards in which that one lacks a subdirectory are scanned.
