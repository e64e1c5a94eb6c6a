# A rename gave EIO after 128 others had replaced its destination

- **Found by** an independent model-run test of names.
- **Symptom.** A rename whose replies were lost for some seconds ended in `EIO` if 128 other clients replaced its destination meanwhile.
- **Cause.** The destination lists only 128 authors. On the source, a commit looked the same as an abort followed by another client's rename.
- **Fix.** Whoever erases another client's intent stores its id and outcome in that key. The owner fences its commit, and then reads the outcome there.
  It repeats an aborted change. `link` and `PublishFile` use the same code.
- **Test.** `LostOutcomeTest.RenameLearnsItsOutcomeAfterManyClientsHaveReplacedItsDestination`.
- **Cost.** An operation id and a flag in such a value. The outcome is still unknown, and the call gives `EIO`, once the source's tombstone is dropped after 30 s, or another intent on it has been erased.
