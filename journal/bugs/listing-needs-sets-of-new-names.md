# A `mkdir` at the start of an outage broke the listing of a healthy directory

**Found by** an independent model-run test of recorded loads.

**Symptom.** Every listing of a directory on a healthy set gave EIO during another set's outage, if a subdirectory had been created just as that began.

**Cause.** A listing materialized each new name, which writes the guards of a directory on any set.

**Fix.** The listings of a mount and of the library need only the directory's own sets. Their callers use a name only after a lookup, which materializes it.
Walks that use the listed ids, such as `get -a` and `project set`, still materialize: they would take an absent inode for a removed file.

**Test.** `record/mkdir_breaks_listing_on_healthy_set.py`. **Cost.** None.
