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
| The process instead of the thread | It needs a read of `/proc` for each create. A journal that another thread has removed is recognized because its series has nothing else. |

Intent cannot be known, so some cases remain wrong in the harmless direction or the reported one. A file that the accident's own thread had removed on purpose within 30 s returns, unless it has one of the listed suffixes. So does an earlier item whose only changed sibling has changed again since the accident.
The first part of an interrupted `rm -r` is left out, and reported, where a job has written in the directory before the second part. `--since` returns it.

**Test.** `RestoreTest.LeavesOut*` and `Returns*`, and `studio/restore_rolls_back_a_database_commit.py`.
**Cost.** About 15 bytes in an item, and a hash table entry for each of a mount's latest 16,384 creates in projects. A restore reads the live files of the directories with other items.
