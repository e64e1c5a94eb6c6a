# A retired server that rejoined hid the last copy of a blob

**Found by** an independent model-run test of spares and membership.

**Symptom.** After one disk loss during a replacement, up to 50 files gave EROFS beside two voters, and `heal wait` never returned.

**Cause.** The retired server took the dead member's index, and as a learner refused reads of blobs. Its copy of the records waited for a rewrite that needed those blobs.

**Fix.** A learner answers a read if it has one of the blobs. A read of blobs counts a reply from any epoch.

**Test.** `RetiredServerTest.SuppliesItsBlobsWhileItRejoinsAtAnotherIndex`; it never ends without the fix.

**Cost.** None measured. The blobs are still hidden while the server discards its rows.
