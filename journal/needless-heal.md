# Heal in a healthy set

## Problem

With one fast writer of 8 KiB pieces and no fault, heal copied up to 21% of the written bytes (tmpfs; 3 to 12% on a disk).
Sending the third copy at once nearly ended it, and nobody knew why.

## Mechanism

A client has two connections to a server, and kept the accepts of a key in order in one direction only: while one was on the bulk connection,
the later ones followed it. Nothing kept an accept on the bulk connection from overtaking the earlier ones on the control connection.

The two voters have answered an accept before the next one is sent, so only the third replica is affected. It gets the accepts of 10 ms in one batch.
The first 256 KiB of that fill the window of the control connection, and the rest takes the bulk connection. If the replica reads that one first, it
stores the newer version, and refuses the older ones with their blobs. Its audit then copies those from a peer.

## Options

Healed share of 24 MiB in the simulator (`tests/unit/simulation_healthy_set_test.cc`):

| writers | before | with the order kept |
|---|---|---|
| one, 32 KiB pieces | 23.6% | under 0.1% |
| 32, 8 KiB pieces | 2.0% | under 0.1% |
| 4, pieces of 100 bytes, 40 and 64 KiB | 3.6% | under 0.1% |

| option | verdict |
|---|---|
| Send the third copy at once. | It hides the batch, but many writers still fill the window, and a large piece after a small one still changes the connection. |
| Keep busy keys out of the missed log. | It changed nothing measurable, because the replica had lost most bytes before any digest. See below. |
| The replica waits for a missing predecessor. | It needs a timeout, and delays a needed vote whenever the predecessor really was dropped. |
| The bulk queue waits at its head. | An accept that a lease withholds would stop all reads from that server for a second. |
| Stay on the control connection beyond its window. | Pings and locks would queue behind a lagging replica's data. |
| **The channel holds the request until the earlier accept is answered** (`rpc/held_requests`). | Chosen. Only requests of that key wait, and only for the replica that is already the slowest. |

It costs one hash table entry for each unanswered accept with blobs. Beyond 16 MiB of held requests the order is given up.
A second, rare path showed once the first was gone: 1% in one schedule of the test. The missed log takes the current record of a busy key, and a sweep that starts within
the next 10 ms delivers it before the deferred accepts. A replica that refuses an accept of its record's own ballot therefore keeps the blobs while the file awaits an audit (`Acceptor::KeepBlobsOfLateAccept`).

Accepts of different clients can still arrive out of order; those of one contended file are a small share of all bytes.
