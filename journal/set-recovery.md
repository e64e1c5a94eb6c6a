# Rebuilding a set from one survivor

**Problem.** A learner copies both peers, so a set with one replica left never recovers. That is deliberate, because the
survivor may lack acknowledged changes. An operator needs a way to accept that loss which cannot fire by accident, and which
does not leave the set in a mode where a later loss goes unnoticed.

**Options.** The first three were rejected on paper, and none was measured.

1. *Copy the survivor's directory twice and relabel the copies.* The set stays down for a copy of all data, and the pending
   tables, which are relative to the replica index, would need rewriting.
2. *An admin request to the running survivor.* One mistyped index on any machine loses data. An offline command needs the
   survivor's disk, with its server stopped.
3. *A flag that lets both learners copy the survivor alone.* Unsafe: once the first learner votes, it and the survivor choose
   new values, and the second learner could install one of the survivor's unchosen versions as chosen.
4. **Chosen: only the next member copies the survivor alone; the last one is rebuilt as usual.** While the first learner
   copies, no quorum exists, so taking the survivor's version is an ordinary accept.

**When the permission ends.** The first idea was to clear a flag when the survivor sees a peer vote, but it may never see
that. Instead it stores the generation that it gave to the last member. That member cannot vote before the survivor has
durably recorded a higher generation for it. Until then every quorum includes the survivor, so copying it alone loses nothing.

**Epoch.** All three generations rise by 1000. A rise of one is not enough: a lost replica may have chosen a generation
that only the other lost one heard of.

**Counters.** A stale survivor would hand out file ids again that entries on other sets still name, and an old name would
then open another user's new file. Recovery advances the set's allocators by 65,536 blocks each, and the move sequence by 2^40.

**What cannot be prevented.** Two old replicas that reach only each other still form a quorum in the old epoch. The guide
tells the operator to fence them.

**Damage between sets.** The plan was to end with `fsck` and `rm`. A trial on two sets, with a survivor that had missed eight
mkdirs and some renames, showed that this is not enough: `fsck` names inodes rather than paths, and three directories had lost
8 of their 16 guards, so that `rm -r` did not finish. `mendfs repair` was added for those. Inodes without a name still leak.

**In the simulator.** With a survivor that holds every acknowledged change, scripted runs check linearizability across the recovery:
with unchosen versions, restarts at random times, a repeated command, new addresses, and the loss of a further disk. They found no
lost change, and one stall. If the next member started on its old directory, as an interrupted learner naturally does, it was
superseded and waited for two voting peers for ever. It now also rebuilds when the member before it is the sole survivor.

With a stale survivor, a random tree is changed, recovered and repaired, and then every name is used and removed. 44 of the
first 300 seeds failed:

| symptom after `repair` | cause | what `repair` does now |
|---|---|---|
| Removing one name deleted a file that had another, and the other then returned EIO. | The source of a rename was back, or the inode had lost a link. | It removes the older of two names with one link, and adds a missing link. |
| A directory had two names, or a wrong `..`. | The same for a directory, or its inode had missed a move. | It keeps the name that it reached first, since the other may be inside the directory, and sets the parent. |
| A second run found more lost files. | A link whose receipt was lost was rolled back after the first run. | It settles an inode before it checks it, and restores the link. |

Servers roll such a link back by themselves and delete the orphan 10 s later, so a file that was being linked when the survivor
stopped is usually lost before an operator runs `repair`.
