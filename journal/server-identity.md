# Identity of servers and stores

**Problem.** The handshake proved a key and a cluster id, and nothing else. A client whose configuration lacked a set listed a part of each
directory with exit status 0. Two addresses that reached one stale server formed a quorum. A server that was started on a copy of
another cluster's directory set it aside and deleted it, because the copy was detected before its metadata was read.

## Connections

| option | verdict |
|---|---|
| The index in the TLS key's identity | A mismatch is only an alert, which cannot name what was found. |
| A fingerprint in each request | Costs bytes in each message, and cannot name the field that differs. |
| A first request on the connection | Outside TLS unless encryption is on, and each user of a connection would have to keep it first. |
| **A second record of the greeting** | Chosen. It is authenticated, costs no round trip, and both ends can name both values. |

The first record keeps the layout of wire version 3, so an old program still reports the two versions. A mismatch is an ordinary failure
of that one replica. With two of them in a set, the caller gets its error after one series of probes (0.5 s) instead of 5 s. The series keeps an
old mismatch from failing a call after the address has been corrected.

Servers also check each key. That is redundant while the map is fixed, so no seed can detect its removal, and it has a directed test instead.
Version 3 servers may hold keys of other sets. A digest or a rebuild that included one would be refused for ever, so heal skips them. So does `fsck`,
which otherwise reported them as missing on each rebuilt server: 11 problems after an upgrade from a store that da8983d had filled through a wrong map.

## Stores

The owner is in a metadata row, which a damaged store cannot show. Searching the log and the index for the row finds it after most single
faults, but not if the superblock is damaged before the first checkpoint, and recovery writes to a store before the row is read. So each
store gets a label file, which is checked first and moves along when the store is set aside. The search remains for stores without an intact label.

A store in which neither can be read is rebuilt as before. Refusing it would need an operator for each thoroughly corrupt disk.
