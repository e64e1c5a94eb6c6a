# Clients got EIO for a blob that a running retired server had

**Found by** an earlier model-run review; an independent model-run test then showed it on real processes.

**Symptom.** Up to 18 of 20 reads gave EIO until a member had copied the blob.

**Cause.** `FetchBlobs` asked only members.

**Fix.** If no member has a blob, the client asks the members for the retired servers' offers, and reads from those servers. A member as a proxy was rejected without being built: the read would cross the slow link that keeps the blob from the members.

**Test.** `RetiredServerTest.SuppliesItsBlobsToClients`.

**Cost.** Wire version 5. In a set whose members have ever changed, a missing blob costs one more round trip, and up to 5 s if a retired server has frozen within the last 6 s.
