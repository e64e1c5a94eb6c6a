# Two assumptions about a caller's system call

An independent model-run test of the clients found both by reading. Neither showed on Linux 7.3, so neither has a test that fails without its fix.

| risk | cause | fix |
|---|---|---|
| An `execve` during an outage deadlocks the mount, on a kernel that closes descriptors under `exec_update_lock`. | The event loop read `/proc/TID/stat`, which needs that lock, to see whether the caller is dying. | It reads `status`, and `stat` only for a thread without an address space. |
| The first `fstat` of a new file returns the size 0 after another mount's write. | The thread's first `GETATTR` was taken to belong to its `open`. The kernel omits that one if another thread has cached the attributes. | The attributes of the creation are used only if the kernel has never cached the node's. |

**Cost.** None.
