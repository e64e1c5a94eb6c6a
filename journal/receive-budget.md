# The memory of incomplete messages

## Problem

The limit of 1 GiB counted a request only once it had arrived. Each connection could hold another 24 MiB, and 4,000 writers of 1 MiB
would hold 4 GiB (computed). A test with 129 connections that stop shortly before the end of 8 MiB exceeded 1 GiB.

## Options

Only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| What is reserved | the whole message, at its header | the bytes as they arrive: half-received messages would wait for each other |
| From which limit | 256 MiB of its own | the 1 GiB of requests: senders that stall would get complete requests refused |
| How the client learns of the wait | a header without a message on the waiting connection, every 0.25 s, like the notices in the queue of handshakes | a field in the ping reply: it would not say which connection waits, and would excuse a real stall |
| Senders that stop | closed after 2 s, only while others wait | a fixed timeout: it would close slow links of an idle server |
| Senders that advance slowly | after 10 s without any admission, those that lack the most bytes are closed until the first waiter fits | a minimum rate: on a slow shared link all would miss it, and no message would ever arrive |

## Measurements

Three servers on a shared machine, with the old and the new build alternating. No publish failed. Other load dominates the differences.

| `bench publish --publish-file` | old | new |
|---|---|---|
| 4 KiB, one client, median ms | 1.40, 1.88, 1.02 | 2.02, 0.79, 0.79 |
| 1 MiB, one client, median ms | 8.2, 8.4, 7.0 | 12.3, 8.6, 7.1 |
| 1 MiB, 600 clients at once, publishes/s | 143, 438, 376 | 130, 366, 493 |

On loopback a message arrives almost at once, and no server exceeded 255 MiB, so the last row does not reach the limit. The tests reach
it with connections that send only a header. Even 1,500 clients never waited for a budget of 24 MiB. With one of 2 MiB, about 4,000 messages
waited in each run, no publish failed, and the rate was 378, 454 and 435 a second, against 391, 426 and 388 with 256 MiB.

Without the notices as progress, a write that waits for 8 s fails with EIO, because its transfers seem to stall.

## Costs

- Each 256 MiB of messages whose senders have stalled delays the later large messages by 2 s.
- The bytes of a waiting message stay in the kernel's socket buffers, which `net.ipv4.tcp_mem` bounds.
- A sender's kernel may close a connection whose window has been shut for 30 s. The call then repeats its request.
- The simulated network has no such budget. The budget has tests in simulated time, and the client's part one with real servers.
