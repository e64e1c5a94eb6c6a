# A restore revived an SQLite journal, which undid a commit

**Found by** an independent model-run test of a studio's programs.

**Symptom.** After `trash restore` of a directory, a database that had never been removed had 2 of its 3 committed rows. A git repository got `index.lock` back.

**Cause.** The restore returned the latest version of every name that had ever been removed. SQLite commits by removing its journal.

**Fix.** A restore undoes an accident and nothing else (`client/projects/trash_selection.cc`; the rules are in docs/projects.md). Each item records the thread or session that removed it, and whether that one had created the name.
Items form series by remover. The accident is the latest series that removed the searched path or files of others. It returns whole, and another item returns unless there is evidence of intent. What is left out is printed, and `--all` or its own path restores it.

| option | why not alone |
|---|---|
| Only the last series | Running jobs remove their own files after the accident, and an interrupted `rm -r` or a `find -exec rm` is several series. |
| A sibling has changed later | SQLite writes the database before it removes the journal. A job that goes on writing would hide the accident itself. So only changes between the removal and the accident count. |
| Names | A hot journal or a WAL that `rm -r` has removed must return, and so must `Cargo.lock`. |
| The process instead of the thread | It needs a read of `/proc` for each create. A journal that another thread has removed is recognized because its database is not in that series. |

An independent model-run test broke the first version in six ways:

| symptom | cause | fix |
|---|---|---|
| A log returned beside a copied backup and corrupted it; a thread pool's committed journal returned; a database returned without its log after a later `rm`, with `--to`, or from an item of 0.3.0. | A journal was judged by its own series, and by the time of whichever live file had its database's name. | A journal is paired with its database's item, and is linked only once that has taken the name beside it. Only a log of the accident returns beside a live database, whose name and inode must be unchanged. |
| A shell script's later `rm scratch` hid an `rm -r`. | `rm` never creates what it removes. | A larger series of the previous day is the accident if the later one removed only younger files. Always preferring the series that removed the path would revive last week's tree. |
| An earlier version returned without a word about the later one. | The omission counted as superseded. | It is printed. |

Intent cannot be known, so some cases remain wrong. A second run of a finished restore takes the previous series for the accident, though it revives no journal. A file that the accident's own thread had removed on purpose within 30 s returns, unless it has one of the listed suffixes. So does an earlier item whose only changed sibling has changed again since the accident.
The first part of an interrupted `rm -r` is left out, and reported, where a job has written in the directory before the second part. `--since` returns it.

**Test.** `RestoreTest.LeavesOut*` and `Returns*`, and `studio/restore_rolls_back_a_database_commit.py`.
**Cost.** About 15 bytes in an item, and a hash table entry for each of a mount's latest 16,384 creates in projects. A restore reads the live files of the directories with other items.
