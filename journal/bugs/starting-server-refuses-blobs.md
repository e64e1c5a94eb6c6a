# After a power cut, an intact server never voted

**Found by** an independent model-run test of the storage fixes. Server 2 was down, servers 0 and 1 lost power just after an acknowledged write, and one bit of its blob flipped on server 1.
Server 0 stayed `starting`, and reads of the file failed. It was a regression: the previous release voted after its timeout of 20 s.

**Cause.** Server 0 waited for its peers' barrier, the barrier for a rewrite of the key, and the rewrite for the blob, which a starting server refused to serve.

**Fix.** A starting server answers `ReadBlobsRequest`, as a learner does. Blobs are immutable and checksummed, so that is no vote. The wait still has no timeout.

**Test.** `StartingServerServesTheBlobThatThePeersBarrierNeeds` fails without the fix. The original script passed 5 of 5 runs, with a vote after 2 s.

**Cost.** None is known.
