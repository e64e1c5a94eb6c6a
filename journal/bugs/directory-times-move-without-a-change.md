# A directory's times moved without a change

- **Found by** an independent model-run test of the clients, in 2 of 530 jobs beside restarts.
- **Symptom.** On the mount that had filled a directory, its mtime and ctime moved by 4 to 27 µs within 3 s after the last call.
- **Cause.** If two replies differ, the client counts the shard as undecided, and the later agreement changes the times. Replies also differ if one replica lacks an earlier, chosen change.
- **Fix.** The shard counts as decided if its list is the client's previous decided list, plus the change that has just been chosen.
- **Left.** With concurrent changes, or without a decided list, the client cannot tell that a change on one replica is chosen.
- **Test.** `OvertakenChangeTest.TimesStayAfterOwnChangesThatReachedDifferentReplicas`. The original script fails too rarely to show the fix.
- **A failed attempt.** The client took the union of two replies as decided. The known issue's test then passed, and so did 1,500 seeds. But a create that one replica had listed, and that was chosen later,
  altered no time, which is worse (`OvertakenChangeTest.ChangeThatIsChosenAfterOneReplicaListedItSetsTheTimes`).
- **Other options**, not built. If it omits the other client's change, the times move when that shows.
  It would have to decide the change, and a reply has only the hash of its name. That needs a scan of the shard or a wait for heal, in any path walk through a directory with concurrent changes.

The remainder is addressed in [directory-stamps.md](../directory-stamps.md).
