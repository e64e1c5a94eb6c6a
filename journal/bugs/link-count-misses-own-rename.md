# A mount's link count missed its own rename of a directory

- **Found by** an independent model-run test of the core.
- **Symptom.** While two servers could not reach each other, `stat` of the parent gave 12 for 11 after 6 to 18 of 48 renames.
- **Cause.** The accept that settles the source leaves neither a link nor a receipt, so the cache did not take it for a change of subdirectories. If its replies gave no count, an older summary supplied one.
- **Fix.** The rename itself records that change once it is settled.
- **Test.** `RenamedSubdirectoryTest.LinkCountShowsOwnRenamesWhileTwoServersArePartitioned`.
- **Cost.** A read of the shards in that case.
