# `status` called working members behind after a peer's reboot

**Found by** the promise check's month run.

**Symptom.** Under load, both members that had stayed up were "catching up" for about 0.6 s after the third began to vote again: 16 samples in three simulated reboots.

**Cause.** A server keeps the time at which a peer last held all of its records in memory only. After a restart that age is unknown, and the verdict took the worse of the two peers' ages.

**Fix.** An acknowledged record is on two servers, so both peers hold each one that a member lacks, and both have marked it; a rebuilt peer marks the keys on which its sources differed.
For the first 10 s of a peer's uptime, the verdict therefore uses the other peer alone, if that one votes and has run for longer.

**Test.** `WorkingMembersAreNotBehindAfterTheRebootOfAPeer`. **Cost.** None.
