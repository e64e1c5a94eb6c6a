# A handover failed for ever on a record with many new blobs

**Found by** an independent model-run test of open leads.

**Symptom.** The set stayed down beside two intact replicas, without a logged reason.

**Cause.** `FetchRetiredBlobs` asked for all blobs in one request, which a server refuses above 1,024 ranges or 8 MiB.

**Fix.** It splits the request as `FetchBlobs` does, and a failed handover logs its cause.

**Test.** `RetiredServerTest.SuppliesMoreBlobsThanOneRequestHolds`.

**Cost.** None.
