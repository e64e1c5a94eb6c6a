# A move dropped the stamps that a rebuild had copied

**Found by** an independent model-run test of growth.

**Symptom.** After three rebuilds and a drain, `repair` reported a directory whose times did not match its names, and changed its mtime.

**Cause.** A move carried the stamp of a dropped tombstone only if that replica had stored the entry itself, and a rebuilt one has only copies.

**Fix.** A copied stamp travels with its name, so it counts at the destination as it did at the source.

**Test.** `growth/move_drops_stamps_after_rebuilds.py`. **Cost.** None.
