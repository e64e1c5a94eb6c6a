# Salvaged keys stayed refused while a peer caught up

**Found by** an independent model-run test on a large set: `readlink` failed with EROFS after 20 s, beside two voting servers.

**Cause.** "All three are holders" served as the mark of an accepted loss, which waits for the missed log. An ordinary lost key has the same holders.

**Fix.** Counter 22 marks an accepted loss. **Test.** `SalvagedRecordsAreRestoredWhileAPeerCatchesUp`. **Cost.** None.
