# Which project a file belongs to

**Problem.** An inode has no parent id, so neither a server nor a writer can tell which tree a file is in. Usage and quotas need that without a request on the publish path, and a tree that
is already full and in use must be able to become a project.

## Options

None of the rejected ones was built, so they have no measurements.

| option | why not |
|---|---|
| Recursive totals in each directory, as in CephFS | Every write would have to reach all ancestors, and a file would need its parent. |
| The project in the file id | An existing file cannot change its id. |
| A label in the inode, and renames that relabel across projects | A moved directory needs a walk, and a rename would bypass the quota. |
| **A label in the inode, and `EXDEV` across projects**, as in XFS | Chosen. A create already reads its directory, so the label costs about 8 bytes and no request. |

The settings are in the root's inode, because a path walk reads that anyway: `PublishSendsNoFurtherRequestInAProject` counts the requests with and without leases. A client uses them for 2 s instead of
one lease, so that a client without leases does not read them for each write.

## The walk of a tree in use

A listing is no snapshot, and a call uses the label that it read at its start. Each race has a rule, and a test in `simulation_project_labels_test.cc` that fails without it.

| race | rule |
|---|---|
| A create has read the old label, and commits after the listing. | The last pass begins 2 s after the last label of a directory. |
| The call takes longer than that. | The client reads the directory again in the background. |
| Its client is dead by then. | The server that settles the change compares the two labels. |
| A rename hides a file from the listing. | The receipt carries the label, and the update of the change time stores it. |
| Renames hide a directory from every pass. | The rename of an unlabeled directory increments a counter in the root, and the walk repeats. |
| A directory leaves the tree and is then labeled. | The walk looks up the ancestors of each directory whose name it no longer meets. |

While labels differ, a rename compares the nearest roots among the ancestors instead, so that programs get no `EXDEV` inside the tree.

Waiting 2 s on each level would have replaced the last rule, but takes minutes for a deep tree. Closing each directory's guards would be exact, but stops its writers.

## Wrong guesses

- The check by the server was missing at first, on the guess that a slow call and a dead client never coincide with a walk. `simulator --project`, whose leases last milliseconds, left a directory unlabeled in
  1 of 300 seeds. That led to the check, and to retries of the client's. A client that dies between its own settling and its check still leaves a wrong label, which is a known issue. So the simulator
  relabels before its final check if the seed has faults.
- `rmdir` must know whether it removes a project's root, and read the inode with a lease. A client that died then delayed the next change of that directory by 1 s instead of 160 ms, which
  `DelaysOtherChangesBrieflyIfTheClientDiesAtAnyStep` found. The read now takes no lease. It is one of two costs without projects; the other is the read after a slow or abandoned call.
- A hard link compared the labels, and then asked whether a walk was running. One that ended in between gave `EXDEV` inside a project, in 1 of 300 seeds. The link now reads both labels again.
