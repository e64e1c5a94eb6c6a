# `repair` missed directories that contain each other

**Found by** an independent model-run test of `repair`.

**Symptom.** `server recover` reverted the first move of `mv old/new new; mv old new/backup`. Both trees had no path, `repair` reported nothing, and `fsck` failed.

**Cause.** `repair` looked for directories without an entry, and each directory of a cycle has one.

**Fix.** Its scan also collects the entries of directories. It reads those of each unreachable cycle twice, which concurrent moves cannot explain, and links the one with the oldest name in `/lost+found`.

**Tests.** `RolledBackSetTest.RepairLinksADirectoryCycle`, `test_repair_links_a_directory_cycle`. **Cost.** Memory for one entry per directory.
