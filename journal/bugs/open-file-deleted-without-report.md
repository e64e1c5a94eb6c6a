# The collector deleted open files whose reports it lacked

**Found by** an independent model-run review of the protocol.

**Symptom.** A file that was opened on full disks gave ESTALE after a restart of its set. An `open` that was paused for 10 s succeeded, and 2 to 17 of 300 such files were then deleted.

**Cause.** The collector took the absence of a report in its own table for a proof. A full disk acknowledges reports that it keeps only in memory, and a report can arrive after the collector has decided.

**Fix.** The invariant: *an `open` succeeds only if every later deletion has to see its report.*

- A full replica saves reports within 1/64 of its data and 4 MiB. With the first one beyond that, it stores one placeholder: a client with the file id that means "any". Only a restart loads it. The peers copy it, and it expires, like any silent client.
  No message or format is new. Saving each report would let readers use up the space that deletions need. My first version had only the placeholder, and
  `test_another_program_keeps_all_disks_full` failed, because 400 reads before a restart delayed the return of all space.
- An open that finds an orphan after its report rewrites the inode. That changes the last author, which the deletion compares, and restarts the 10 s. The open and the create of a mount and the library share it.
  ESTALE would be cheaper, but the kernel repeats a lookup only once, and an open through `/proc/self/fd` has no name.

**Tests.** `KeptFilesTest.ReportOnFullDisksSurvivesARestart` and `OpenCancelsADeletionThatHasBeenDecided`, each also without its rule. Both scripts in `protocol/` pass.

**Cost.** After a server restarts with unsaved reports, its set deletes no orphan for 5.5 minutes, although its disks may still be full. Each open of an unlinked file costs one write.
