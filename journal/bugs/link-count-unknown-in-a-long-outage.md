# A directory's link count was 1 in a long outage

- **Found by** the project's own review of [the fix for short outages](link-count-unknown-in-a-short-outage.md).
- **Symptom.** `stat` gave the link count 1 in place of 5, after a set whose servers had each missed a `mkdir` lost its quorum.
- **Cause.** One function served `stat` and the kernel's permission checks, and it could not fail without stopping every path through the directory.
- **Fix.** `stat`, the library's `Stat` and `mendfs ls -l` wait for the set or fail with `EROFS`. The kernel sends the same request for both purposes, also within one `stat` call,
  so the mount looks for `fuse_permission` in the caller's kernel stack. It does so only after the count has stayed unknown.
- **Tests.** `test_only_stat_of_a_directory_with_an_unknown_link_count_fails`, which gives 1 on d216006, and `LinkCountTest.StatFailsIfTheCountStaysUnknownInALongOutage`.
- **Cost.** A mount that cannot read that stack treats each request as a `stat`, so paths through the directory fail too. That is a known issue.
- **The library's `SetAttributes`** still returned the count 1, since it had applied its change by then. For a directory it now gets the count first, and changes nothing without it
  (`NameFaultTest.SetAttributesReturnsNoWrongLinkCountInAnOutage`). That costs one read, usually leased, and such a call in that outage.
- **Signals.** The wait through the first 5 s of an outage ignored them. It now ends like any wait for a quorum (`NameOutageWaitTest.InterruptEndsTheWaitForALinkCount`).
