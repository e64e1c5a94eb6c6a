# A rebuild beside a stale peer resent the last writes many times

**Found by** an independent model-run test of the known bugs.

**Symptom.** 40 MiB that one peer had missed caused up to 500 MiB of traffic on a slow link, and the learner did not vote meanwhile.

**Cause.** Their holder did not know these versions as chosen, so each needed a rewrite with its blobs. The learner started up to 256 rewrites at once, and the holder its own, and they preempted each other.

**Fix.** The learner polls a disputed key first, and rewrites at most two at a time.

**Test.** `DisputedKeyTest.ARebuildOverASlowLinkSendsFewCopiesOfTheLastWrites`. In it, the stale peer received 714 MB and the learner voted after 243 s; now 112 MB and 52 s, for 42 MB of data. The holder's own 16 rewrites still repeat some transfers.

**Cost.** None measured.
