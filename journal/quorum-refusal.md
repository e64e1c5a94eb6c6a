# Refusing calls without a quorum

## Problem

The kernel passes the creates of one directory to a mount one after another, so every wait of one call adds to the waits of all that
are queued behind it. A call must still not be refused on old evidence: the servers may have returned while the client was idle or paused.

## Options

Seconds until the last of the threads that create files in one directory was refused, with two of three servers killed:

| option | 16 threads | 256 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| Each call probes for 0.5 s. | 20.6 | | | | |
| The same, but calls in the 0.1 s after a refusal probe for 1 ms. | 5.1 | 8.3 | 12.1 | | |
| One task probes for all callers. **Chosen.** | 5.0 | 5.2 | | 5.6 | 6.8 |
| The same, with frozen servers | 5.0 | 5.1 | | 5.5 | 7.6 |

Each figure is one run on a loaded machine. The last two rows used tmpfs, and Python threads.

`QuorumProber` refuses once the quorum has been lost for 5 s and the current series of probes has lasted 0.5 s. The series continues
while callers are less than 0.1 s apart, so they share its evidence. During continuous calls, service resumed within 0.01 s after a frozen
server was resumed, and 1.04 s after a killed one was started, which first waits a second for its leases to expire.

A refusal still sleeps for 0.1 ms. Without a suspension, a caller that retries at once would keep the event loop from the replies.

## What failed

My first version ended a series when the task stopped probing, which it noticed only at its next probe. A call exactly 0.1 s after the
last one was then refused on the old series, although the servers had been started. The arrival of a caller now decides, which also
covers a pause of the process and removed one field.

## Old failures after a rolling restart

A channel kept the time at which its connection had closed until a new one answered. A client that was idle on a set while two of its
servers restarted therefore had a quorum loss of any age, and refused its next call once the handshakes had taken 0.5 s. The guard for
advancing handshakes did not help, because a handshake between busy processes can be silent for that long. The simulator shows it in four
forms (`simulation_rolling_restart_test.cc`), one of them with an open connection whose last reply was "starting".

| option | result |
|---|---|
| Forget a failure when a new connection opens. | Not built: each refused attempt of a real outage would restart the 5 s. |
| Count only the time in which the client has probed. | Not built: an idle client would wait 5 s instead of 0.5 s in a real outage, and one that had seen an earlier outage would still refuse. |
| After 0.5 s without a request, count the failure from the next request, and restore its time when a refusal or a reply confirms it. **Chosen.** | The four forms pass, and no existing test of refusal times changed. |

A timeout that was seen without a quorum does not expire, because nothing but a further 5 s could confirm it. A client that has seen
such an outage, and has been idle since, therefore still refuses if the returned servers are silent for 0.5 s.

The cost: if a server's process has ended and its host then stops answering, the first call of an idle client waits 5 s instead of 0.5 s.

With 30 server processes, 300 sessions and a mount, two rolling restarts that `check-stop` approved, and a pause of all servers for 0.9 s
between them, the old build gave 4 and 3 EROFS in 25,804 and 31,291 calls, and the new one none in 30,189 and 30,935. The two builds ran
side by side, at load averages of 60 to 111 on 32 cores. Five of the seven errors came with the pause. The slowest calls took 8.3 and
10.6 s with the old build, and 7.0 and 5.9 s with the new one, which is not explained.
