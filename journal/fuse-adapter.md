# The FUSE adapter

All timings here are from a 32-vCPU AMD EPYC virtual machine with a load average of 60 to 90 from other builds, on 4 sets.
They compare options; they are not the speed of the system.

## Threads

libfuse's loops block one thread for each request, and a Session is single-threaded, so using them would cost two
thread hand-offs a request. Instead the event loop watches the non-blocking device, each callback spawns a
coroutine, and the coroutine replies. The threaded form was not built. The node id is the file id, so there is no
node table and FORGET needs no handler.

One frame (create, write, fsync, close, rename, two directories deep) takes 13 requests, counted with
`-o debug`: 9 LOOKUP, CREATE, WRITE, RELEASE, RENAME. FSYNC is sent once for each mount. With `O_WRONLY | O_EXCL`, FLUSH and
GETXATTR were not sent; [FLUSH now is](file-locks.md#flush).

## Features that libfuse 3.14 cannot request

Parallel lookups, `HANDLE_KILLPRIV_V2` and shared mappings of direct-I/O files need libfuse 3.17, which Debian 12
lacks. `fuse_session_custom_io` lets us see the INIT reply on its way to the kernel, and setting three flags there
is smaller than shipping another libfuse. libfuse 3.14 also never sends `HANDLE_KILLPRIV`, although it lists the
capability. Without it the kernel clears setuid by a chmod in the name of the writer, which our permission check
would refuse.

## Atomicity at 1 MiB

With direct I/O the kernel pins the caller's pages, at most `max_pages` for a request. An unaligned buffer of 1 MiB
(any Python `bytes`, most results of `malloc`) touches 257. With `max_pages` = 256, three of our four atomicity tests
fail: torn reads, and interleaved appends.

| Option | Result |
|---|---|
| Join the two parts in the daemon | Impossible. The second is sent only after the reply to the first, and the first looks like a whole call. |
| Write through the page cache | Not tried: it splits by file offset instead, and makes reads stale. |
| Promise 1 MiB − 4095 bytes | The common size is exactly 1 MiB, and `writev` of over 256 small buffers would still split. |
| Raise `fs.fuse.max_pages_limit` and request more pages | All four tests pass, with 1,024 unaligned buffers too. |

We chose the last. The mount raises the sysctl itself, because a promise that depends on a setup step fails
silently. The sysctl is only a ceiling, but it applies to the whole machine. `max_read` and `max_write` stay at 1 MiB.

## Permissions

The client operations check permissions, so the kernel need not. That leaves one gap: the kernel opens a FIFO, socket
or device without any request, and a LOOKUP does not say that an open follows. These are the only 15 failures in
pjdfstest.

| | Requests a frame | Frames/s, 8 threads on one mount, alternating runs | pjdfstest failures |
|---|---|---|---|
| Default | 13 | 640, 650, 698 | 15 |
| `default_permissions` | 26 | 420, 370, 370 | 0 |

The extra requests are GETATTRs, mostly of directories. They look like a `stat`, so after each change they also
reload the times of the directory's shards. We keep the option off. It would cost much less if the kernel cached
directory attributes under the lease. Reading the caller's system call from `/proc` during the LOOKUP could satisfy the
suite, but a reopened `O_PATH` descriptor would still get in, so we did not build it.

## readdirplus

With zero timeouts the kernel looks every name up again, so the attributes are wasted. On 2,000 files, alternating:

| | `ls -l`, s | `find`, ms |
|---|---|---|
| readdir | 1.07, 0.93, 1.08 | 25, 16, 21 |
| readdirplus | 1.01, 0.71, 1.03 | 26, 26, 24 |

The differences are within the noise, so it went behind `-o readdirplus`. With leases and the listing prefetch, `ls -l` of 20,000
names took 1.07, 0.91 and 1.09 s without the option and 0.98, 1.02 and 0.96 s with it, on 8 cores. The commit "Remove the mount
option readdirplus" deleted it.

## The page cache

`sendfile` and `splice` use the page cache even on a direct-I/O file: a second `sendfile` on one descriptor returned the
bytes from before another mount's write. A cached page causes no request, so the daemon cannot prevent that, short
of invalidating pages whenever any client writes. They are documented with mappings. `copy_file_range` would fall back
to the same path, so it has a handler.

## A wrong guess

`st_blocks` first used the replicas' upper bound of a file's bytes, and did not fall after a hole was punched. It now
applies the unmerged edits.
