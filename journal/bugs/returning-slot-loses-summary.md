# A directory's times lacked a change after its slot had moved away and back

**Found by** the random simulator (seeds 920104571 and 920105771 with `--moves`, at 4b296ea6).

**Symptom.** `stat` returned a directory's old times until the next change of that shard, although `opendir` showed the new ones.

**Cause.** A set drops the unpublished marks of a slot that has left, because the destination marks each entry that it imports. It did so only if the entry's clock differed from the stored one.
A slot that returned before its old records were collected met equal clocks. If the set in between had not published the change either, no replica had a mark.

**Fix.** A replica marks the shard of every entry that it stores while the slot is importing.

**Test.** `SlotGateTest.ReturningSlotMarksItsShardsForPublicationAgain`. With only this patch both seeds pass, and their traces are unchanged until a slot returns.

**Cost.** One more publication for each shard of a slot that returns.
