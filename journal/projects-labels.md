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
| The call takes longer than that. | The client reads the directory again in the background, and [settles its change afterwards](#late-names). |
| Its client is dead by then. | The server that settles the change first compares the two labels. |
| A file goes into the trash before it has a label. | The link into the trash labels it. |
| A rename hides a file from the listing. | The receipt carries the label, and the update of the change time stores it. |
| Renames hide a directory from every pass. | The rename of an unlabeled directory increments a counter in the root, and the walk repeats. |
| A directory leaves the tree and is then labeled. | The walk looks up the ancestors of each directory whose name it no longer meets. |

While labels differ, a rename compares the nearest roots among the ancestors instead, so that programs get no `EXDEV` inside the tree.

Waiting 2 s on each level would have replaced the last rule, but takes minutes for a deep tree. Closing each directory's guards would be exact, but stops its writers.

## Late names

**Problem.** The check of a slow call ran beside its settling, and that of a server after it. If the checker died in between, nothing recorded that a check was due: `project usage` counted a tree that had
left the project, or missed a file, for ever. The server also ignored directories without a label, so it never saw a name that had left a project.

| option | verdict |
|---|---|
| The commit fails once the directory has been walked. | Not built. A client can pause after its last check, so replicas must refuse, for example by a clock in the directory's guards. A value that one replica has accepted can still be chosen after the walk, so it needs a second mechanism. |
| A flag in the layout says that projects exist, and only then the order changes. | Not built. It would leave the requests of other clusters in their order, but every set must have stored the flag before a walk begins. |
| Servers relabel periodically. | Not built. The count is wrong until then, and each pass reads every inode. |
| **The receipt or creation stays on the entry until the label is right.** | Chosen. It is already durable, and servers already retry it. No format changes. |

`client/projects/late_labels` has the check. Each way in which the marker could disappear needed a rule:

| who would drop it | rule |
|---|---|
| the client of a slow call | It keeps its markers on that entry while its check runs. |
| a server, `rmdir` or a repair | It applies the receipt, checks, and then drops it. |
| a client that shortens the receipts of a contended name | It keeps that of the current link, and those of moved directories. |
| a rename of a new file, whose intent replaces the creation | It settles the creation first, if that has another label than the directory or the rename is slow itself. |
| a server that finds the file renamed again | The second rename updates the inode anyway, and has the entry checked if the label differs. A moved directory is checked against its parent id. |
| a checker that finds the top of a tree labeled by one that died | A directory that was labeled after the change is walked again. |

A file with several names keeps its label when one of them is outside all projects, because another may be inside.

**Cost without projects.** A call that takes under 2 s sends no further request, except that one receipt in 64 on a contended name is left to its own client. A slow publish reads its directory, as before.
For an abandoned rename or link of an older file, a server also reads the file's inode. These reads now precede the drop, so seeds with slow or abandoned calls have new schedules.

**Tests.** `LateLabelTest` pauses eight kinds of call after each of their requests, and then kills the client during its check, or all servers during theirs. Without `LabelCheckPrecedesSettling`, each of the 16
combinations miscounted at 2 to 20 of its pause points, and with it at none. `simulator --project` no longer relabels before its final check.

## Wrong guesses

- The check by the server was missing at first, on the guess that a slow call and a dead client never coincide with a walk. `simulator --project`, whose leases last milliseconds, left a directory unlabeled in
  1 of 300 seeds. That led to the check, and to retries of the client's.
- While its check ran, a session at first gave up the predicted rename, and left its markers to the servers. Under overload every call is slow, so `ThreeTimesTheCapacityKeepsThePeakRate/DeepClients` fell
  from 152 to 126 publishes a second. It has 151 with three changes, not measured apart: the rename keeps its prediction if the labels are equal, the session waits for the check, and servers read no inode for a publish.
- The first mutation tests of late names paused at fixed times, and 3 of 16 missed the rule's removal. Pauses by request count still missed one: the client was killed after its label was sent, because
  a creator needs no prepare. The kill now precedes the read of the ancestors.
- `rmdir` must know whether it removes a project's root, and read the inode with a lease. A client that died then delayed the next change of that directory by 1 s instead of 160 ms, which
  `DelaysOtherChangesBrieflyIfTheClientDiesAtAnyStep` found. The read now takes no lease. It is one of two costs without projects; the other is the read after a slow or abandoned call.
- A hard link compared the labels, and then asked whether a walk was running. One that ended in between gave `EXDEV` inside a project, in 1 of 300 seeds. The link now reads both labels again.
