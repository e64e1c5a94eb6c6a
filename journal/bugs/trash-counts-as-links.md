# Programs could see the links in the trash

**Found by** independent model-run tests of projects, of recorded loads and of a studio's programs.

**Symptom.** `link` gave EMLINK at a link count of 64, and later removals silently missed the trash. An expiry changed the change time of a live file, so `tar` failed. A file handle opened and wrote a removed file.

**Cause.** An item is a hard link, and three places treated it as a name.

**Fix.** To programs, a file in the trash is gone. The limit counts only names, the erasure of an item keeps the change time, and a mount refuses to open a file that only the trash has kept for 10 s, unless it has that file open.

Any number of names stay in the trash. From a file's 128th item on, an item is a record without a link. One *pin*, a link with a clock in the future, keeps the file for all records up to that clock.
A first version put it 1% of the retention ahead, so that `--trash-seconds 1` did not free the file for hours. It now also leads by at most an eighth of the age of the file's oldest item.

| option | why not |
|---|---|
| Evict the oldest item, or a higher limit | A name would be lost at some count, and a lock by `link` reaches any. Each change of the inode carries all ids. |
| No link while the file has another name | That name can be replaced, or removed with the trash off. |
| A counter in the inode | Its updates would not be idempotent. |

**Test.** `RetentionRuleTest.EachOfManyRemovedNamesOfAFileStaysForItsTime`, also without the pin, and the four scripts.
**Cost.** A file with pins keeps its space up to 1% of the retention longer, also after the retention was lowered. Pins need feature level 1; until the upgrade is finalized the old limit holds.
