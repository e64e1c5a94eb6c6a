# `format server` by root disabled the volatile watermark

**Found by** an independent model-run test of the servers. After the documented deployment, in which root formats and another user serves, a disk that had lost a confirmed write voted, and a read returned the old bytes.

**Cause.** Root created the file in `/dev/shm`. The service computed the same name, and could neither open nor delete it until the next boot.

**Fix.** The name also depends on the owner of the watermark. If root opens a store of another user, it gives the file to that user.

**Test.** `FileOfRootDoesNotBlockTheOwnerOfTheStore`. The original script passed once in each of its two variants.

**Cost.** The first start after a change of the owner has no volatile watermark.
