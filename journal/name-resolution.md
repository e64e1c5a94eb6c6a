# Name resolution

**Problem.** With a silent first nameserver, `getaddrinfo` takes 5 s. A channel gave up after 4 s and thereby cancelled the lookup, so a mount
still failed after 61 s, and `status` blamed the servers. Asio also resolved all names on one thread.

| option | verdict |
|---|---|
| A longer connection timeout | Slows the detection of dead servers, and 240 names still take 20 minutes. |
| c-ares | A new dependency that bypasses `nsswitch.conf`. |
| Resolve every name at startup | 240 lookups for each short command. |
| **A thread for each lookup, and a cache of the last addresses** | Chosen. |

An attempt waits 0.5 s for a first address and then fails with an error that names DNS; the lookup continues for the next attempt. Known addresses are used
at once and refreshed in the background. An outdated one is safe, because the greeting names the server.

That alone leaves a first call 0.5 s of slack, since glibc's timeout equals the quorum timeout, and none with two dead nameservers. A lookup therefore first
runs with a timeout of 1 s for each nameserver, and with the configured one only if that pass gets no answer. The tests cover one and two dead nameservers, and one that takes 1.5 s.
