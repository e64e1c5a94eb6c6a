# A peer's backlog had more bytes than the peer stored

**Found by** CI: `test_status_reports_health_and_backlog` under ThreadSanitizer got 6,087,029 bytes for 3,989,877 written.

**Cause.** The missed log adds a file's size for each version that it logs, so a file that is written slowly counts several times. The total of a member was limited to the stored bytes, but the figure of each peer was not.

**Fix.** A server limits that figure to the bytes that it stores. It remains an upper bound.

**Test.** `test_backlog_of_a_peer_does_not_exceed_its_data` failed without it. **Cost.** None.
