# A rename gave EIO after 128 others had replaced its destination

- **Found by** an independent model-run test of names.
- **Symptom.** A rename whose replies were lost for some seconds ended in `EIO` if 128 other clients replaced its destination meanwhile.
- **Cause.** The destination lists only 128 authors. On the source, a commit looked the same as an abort followed by another client's rename.
- **Fix.** Whoever erases another client's intent stores its id and outcome in that key. The owner fences its commit, and then reads the outcome there.
  It repeats an aborted change. `link` and `PublishFile` use the same code.
- **Test.** `LostOutcomeTest.RenameLearnsItsOutcomeAfterManyClientsHaveReplacedItsDestination`.
- **Cost.** An operation id and a flag in such a value. The outcome is still unknown, and the call gives `EIO`, once the source's tombstone is dropped after 30 s, or another intent on it has been erased.

## Writes, creates and unlinks (open)

These have one key, and `KnownIssueWriteLearnsItsOutcomeAfterManyClientsHaveWrittenItsFile` shows their `EIO`. No client can avoid it with this replica format and wire version.

Take two runs. In one, a create's accept is chosen and its replies are lost. In the other, the accept is lost. In both, 129 other clients then rename files onto the name, and the replaced files are deleted.
The entry has the same link and the same 128 authors in both runs, and its horizon is the clock of the first rename. No other key mentions the create. A retry is wrong in the first run, where a reader
may have seen the file, and `EEXIST` would deny it. Success is wrong in the second, if the first rename had `RENAME_NOREPLACE`. The client reads the same state in both, so only "unknown" is right.

A longer list only moves the limit, and released servers refuse it (`protocol/value_rules`). A fix needs a durable outcome for each client outside the value, and a request that reads it.
A write whose blob is still in the extent map could be recognized there. That covers neither a write that was lost nor an overwritten one, and was not built.
