# The slot planner

**Problem.** After `set add` or `set drain`, each of the 16,384 slots needs a target set. Each set should hold its share by capacity within 5%, and little more than that
share should move. The shards of a directory are consecutive slots, so a set that gets a range of slots gets whole directories.

## Which slots move

Measured with the planner alone, for sets of equal size. The last two columns give the most shards that one set holds of a directory with 64.

| sets | `slot % set_count` moves | the planner moves | first surplus slots | evenly spaced slots |
|---|---|---|---|---|
| 80 to 100 | 13,104 | 3,264 | 64 | 1 |
| 80 to 81 | 16,144 | 202 | 64 | 3 |
| 2 to 5 | 13,106 | 9,830 | 64 | 14, of at least 13 |
| 4 to 5 | 13,104 | 3,276 | 64 | 14, of at least 13 |

Each set above its share gives up every n-th of its slots, starting at a phase from the golden ratio, and the receivers take turns. The spacing is not exact. After growth from
one set to 16, one set at a time, the worst directory has 10 shards on one set instead of 4. A plan that bounds every window would need moves between old sets, and was not tried.

## Counts are not bytes

The first planner balanced slot counts, on the guess that 16,384 hashed slots hold about equal data. **That failed** in the first trial of the guide: 3,000 files of 100 kB in one directory, and
growth from two sets to five. All 300 MB ended on one set, although every count was exact. A file lives in the slot of its name, a directory of a two-set cluster has two shards, and
both slots had the same target.

| option | result |
|---|---|
| Count the bytes of each slot in the store. | It changes the write path and the checkpoint, and earlier stores lack the counts. Not built. |
| Swap pairs of slots after the plan by count. | It keeps the counts, but moves data between old sets. Not built. |
| List one replica's blobs, plan the slots with data by their bytes, and then even out the counts with empty slots. | Kept. With 200 directories whose sizes differ 30-fold, each set is within 5%, and at most 5% more than the missing bytes moves (`slot_planner_test`). |

The plan by count comes first, and stays if its bytes are within 3%. A set with more than a million blobs is not listed, because a command would wait for minutes; its slots count as equal.
No plan can split a slot, so a cluster with a few huge directories stays uneven until new files, which go to the emptier sets, fill the gap.

## When to plan

`set add` must precede the start of the servers, because it gives them their indexes. Their capacity is unknown then.

| option | result |
|---|---|
| The command waits for the servers. | It blocks the terminal in which the operator has to start them. |
| The operator runs `rebalance resume` afterwards. | Data would not move by itself. |
| The set is `joining`, and its servers plan once all three vote. | Kept. The other joining sets count as equally large until they start, so the first set does not take slots that it must pass on. |

A joining server once stored a plan while its third member did not vote yet. That plan evened out the old sets, and the next one moved two of those slots again, which had to wait 5.5 minutes for the open files of a dead
client. The test on the stores of release 0.2.2 hung in 2 of about 14 runs. A server now stores only a plan that activates its set.

Each plan starts from where the slots are, not from the previous targets, and is skipped if those are still balanced.
