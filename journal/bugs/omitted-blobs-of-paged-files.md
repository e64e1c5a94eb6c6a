# A learner did not copy the omitted blobs of a file with pages

**Found by** an independent model-run test of omitted-blobs-have-one-copy.md. With files of over 24 writes, 24 of 24 reads gave EIO.

**Cause.** The learner used `ListUnpagedBlobs`, which returns nothing for a file that has a page.

**Fix.** It copies the blobs of the edits, and the pages.

**Test.** `AppendsToFilesWithPagesHaveTwoCopiesOnceARebuiltMemberVotes`.

**Cost.** Those copies precede the vote, within the same 20 s.
