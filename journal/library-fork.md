# The library and fork

## Problem

A child of `fork` has no client thread. A call on an inherited client waited for it for ever, and so did the destructor, in `exit`.
The child also held the parent's sockets, so servers would not see the parent disconnect.

## Options

| option | result |
|---|---|
| Reconnect transparently in the child | Open files and locks belong to the parent's session, and the old state may be half changed. |
| Stop the client thread during `fork` | Deadlocks if a callback waits for a lock that the forking thread holds, such as Python's. |
| Compare `getpid()` in each call | A system call on the publish path, and process ids repeat across namespaces. |
| **A generation that `pthread_atfork` raises** | Chosen. An inherited client fails each call with ENOTCONN, and is leaked: its destructors would change the epoll instance that it shares with the parent. |

The child closes the sockets. Asio closes them in many places, so the registry has no removal: it stores each socket's inode number,
and the child closes a descriptor only if that still matches. `fork` waits while a thread opens a socket or is inside a TLS handshake step,
so that a new client in the child finds OpenSSL's global locks free.
