# A store that was set aside filled its disk while one peer still copied

**Found by** an independent model-run test of the servers. Over 90% of the publishes failed with ENOSPC until the slow peer had finished, and without end if it died.

**Cause.** The old store was deleted if both peers were complete, and imported if neither was.

**Fix.** The import also runs whenever the rebuild needs the space, even after an earlier pass. It then starts with the vote: after the usual delay, repair had filled the disk, and 6% of the publishes still failed.

**Test.** `StoreThatWasSetAsideFreesItsSpaceBesideOneCompletePeer`. The original script had no error in one run of each variant. Repair is not paused, so it could still overtake a slow import.

**Cost.** One read of the old store, including its garbage.
