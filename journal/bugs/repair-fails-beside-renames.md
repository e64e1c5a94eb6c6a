# `repair` failed on an undamaged cluster while clients renamed files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 128 files moving between directories, `repair` ended with `found no name of inode N`.

**Cause.** Each of the three scans misses a moving name in about one of three cases, and the command gave up after them.

**Fix.** It keeps scanning for such files until 12 consecutive scans have found none of their names. A false failure stays possible, with a probability near 3^-15 for each moving file; it changes nothing, and the command can be repeated.

**Test.** `RepairFindsTheNamesOfFilesThatKeepMoving`. The finder's script passes. **Cost.** Twelve more scans before the failure for a written file that really has no name.
