# A restarted server did not catch up while its set was overloaded

**Found by** the farm load on real machines (farm-load.md), and then shown in the simulator.

**Symptom.** Two minutes after its restart beside 1,000 busy clients, the server had learned no record.

**Cause.** The handshakes of all clients took 6 s. Each client took that silence for a lost reply and opened a further connection, so the next 6 s went to handshakes too: 23,000 attempts in 150 s.

**Fix.** After such an attempt, or a connection's timeout, a client waits four and then 16 times as long before the next, for 64 s. That applies only while both other servers of the set work, and not to
unacknowledged packets, so an outage ends as fast as before. A first version that backed off only after a *successful* replacement changed nothing: the old connection usually answers first.

**Test.** `OverloadErrorTest.RestartedServerCatchesUpUnderLoad` failed without it. With it there were 1,018 attempts, and the set healed about 25 s after the restart.
The simulator does not throttle handshakes as a real server does, and the farm's run was not repeated.

**Cost.** After repeated losses of replies, a client can take up to 16 times as long to return to a server that its set does not need.
