# Overwrites starved a distant reader

- **Found by** reasoning about [reads that overwrites restart](../reader-starvation.md).
- **Symptom.** A read never returned while the replicas freed overwritten bytes faster than its round trip.
- **Cause.** Each attempt read a map, and then asked for blobs that were gone by then.
- **Fix.** After three misses, the client asks the replicas to keep the garbage of that file for 8 s. A replica frees the garbage before it starts another such period, and keeps none on a full disk.
- **Rejected.** Keeping it after every miss, without a request, kept 33 MB for a 1 MB file whose writers missed a blob now and then.
- **Test.** `SimulatedReadRaceTest.OverwritesDoNotStarveADistantReader`. `OverwritesDoNotEndAReadAtItsTimeout` now waits for the end of the period, so that each of its attempts still misses.
- **Cost.** Up to 8 s of a file's overwrites stay on the disk. A read needs three misses, so the test's limit for a reader 800 ms away is 30 s; with the rejected design it was 10 s.
