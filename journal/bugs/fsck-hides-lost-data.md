# `fsck` hid the lost data of a file that was changing

**Found by** independent model-run tests of growth and of a studio's work.

**Symptom.** `fsck` reported 0 problems for a file with 400 kB lost, if its slot was moving or it got an append every 2 s. Between `set add` and the start of that set, it hung.

**Cause.** A finding counted only if the record's version was the same in all passes. The check of the usage waited for every set of the layout.

**Fix.** A loss is confirmed by its blob and by the length that the replicas hold, which no other write changes. The usage is read only from the sets that are in use.

**Tests.** Both scripts. **Cost.** None.
