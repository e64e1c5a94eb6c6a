# A write took 20 s to fail on a path that drops small packets

**Found by** `test_write_fails_in_time_if_no_packet_size_works`, in some runs.

**Symptom.** With packets above 1,200 bytes dropped, a write beside listings failed after up to 21 s, not within 8 s.

**Cause.** The scans of 16 shards fill a packet, which blocked each new control connection. The write's prepare waited behind it, so its accept seldom reached the bulk connection, whose stalls end a call after 5 s.

**Fix.** Once requests above 1 KiB have blocked a connection with small packets, such requests use the bulk connection for 10 s.

**Test.** `WriteFailsInTimeWhileOtherRequestsBlockEachControlConnection` took 20.1 s without the fix. The cluster test did not show the bug on `d216006`: its listing passes the path, and 24 like runs took 5.0 to 5.3 s.
With listings of the root directory that began 0.3 s before the write, six runs on a mount took 11.8 to 21.0 s before the fix, and 5.6 to 6.8 s with it.

**Cost.** On such a path the slowest listing took up to 7.1 s, against 2.6 s.
