# A server deleted another cluster's store

**Found by** a model-run review, and shown on real processes by an independent model-run test: a server that was started on a foreign directory with a damaged `owner` file and superblock deleted it within 4 s.

**Cause.** A store whose owner was unreadable was set aside like the server's own, and deleted after the rebuild.

**Fix.** Such a store goes to `mendfs-unknown/`, which no program reads or deletes. The server logs the path.

**Test.** `test_store_with_an_unreadable_owner_is_never_deleted`. **Cost.** If the store was the server's own, it takes space until an operator deletes it. `status` does not name it.
