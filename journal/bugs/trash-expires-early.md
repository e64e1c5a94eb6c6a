# Items of the trash expired early, and a wrong clock hid them

**Found by** independent model-run tests of projects, of the operator's commands and of reboots.

| symptom | cause | fix |
|---|---|---|
| Items expired while all servers were stopped. | A mount's logical clock runs on, and servers jump to it. | Each server samples when it has a quorum and a steady clock. The keeper stores the gaps in the registry's inode, and an age omits them. |
| The end of a project, or the removal of its root, deleted items that had a week left. | The raised time was only in the root, and the items fell back to their own. | The trash directory's inode has the latest time. Without a setting, the longer of the two applies. |
| A running purge deleted new items by the previous time. | It had the time by value. | It takes its notion of "now" first, and then reads the settings, again each second. |
| With a host 2 h behind, `--since 1h` restored an older version. With one a day ahead, later items stayed twice as long. | Both trusted the remover's wall clock. | Expiry uses no wall clock. A search replaces a time that the logical clock and the gaps rule out by over 10 s. |

**Invariant.** An item is deleted only if it had expired, by recorded uptime, under settings that were read after that. Whatever is not recorded counts as downtime, so a doubt keeps the item.
The list has 128 gaps. A merge moves the shortest to a later clock, which only makes items younger. Items from before the first record, as after an upgrade, keep the earlier rule of two clocks.

A first version trusted the logical clock of the remover. A set that has been down is behind until a client writes a later clock to it, so a new command that touched only that set would have dated its item back by the outage.
A session therefore pings the registry's set before its first item, and once a minute. If that set does not answer within a second, the removal goes on.

The `QuorumClock` alone would not do: it is in memory, and saturates after 11 minutes. Asking the keeper's wall clock for the true time would let one wrong server falsify every item, so only its differences across gaps are used, to widen the range of possible times.

**Test.** `RetentionRuleTest` with each rule removed, `RetentionTest`, `KeeperStateTest`, and the five scripts.
**Cost.** One write a minute, or 100 in the shortest retention. An outage of all servers of the keeper's set adds up to that interval to each item's time.
