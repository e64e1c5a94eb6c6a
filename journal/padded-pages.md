# The zeros at the end of the last page

The kernel pads the last page of a file with zeros. `sendfile` and `splice` copy from that page up to `i_size`, so they copy zeros whenever `i_size` exceeds the size for which the page was read.
Line numbers are those of Linux 6.12, and the runs were on Linux 7.3.

## After a truncation: fixed

**Symptom.** At a load average of 150, `sendfile` copied zeros up to the old size after another mount's truncate, once in two runs.

**Cause.** The mount relied on a short reply to lower `i_size`. It does so only if `attr_version` has not changed since the request began (`fs/fuse/file.c:858`).
The first guard failed a readahead that had met a recall. But an abandoned invalidation that runs late changes that version too, as does the reply to any write, and a page fault was never guarded.
With a writer on another page, `test_sendfile_ends_at_a_foreign_truncation_beside_own_writes` failed in all six variants.

**Rule.** A READ gets a short reply only if `i_size` is known to be at most that size, and nothing earlier can raise it (`MayExceedSize`). Otherwise the mount lowers it first (`fuse/page_cache/reloads`).

| option | result |
|---|---|
| Fail the READ, and reload in the background | A page fault gets SIGBUS, and the mount cannot tell a readahead from its repetition. |
| Predict whether the short reply counts | The mount does not see when the request began, nor when another thread applies a reply. |
| Lower the size to a page boundary, and raise it again | The kernel would discard dirty and private pages in between. |
| One reload | It writes `i_size`, and then blocks on the READ's locked page (`fs/fuse/inode.c:369`). Nothing tells the mount that it has come so far. |
| **Two reloads at once** | Built. The one that changes `i_size` blocks. The other finds no change, returns, and checks the cached size. |

What could raise `i_size` afterwards:

| source | measure |
|---|---|
| an older reply to GETATTR or LOOKUP | The kernel discards it after the reload. |
| a raise that the notifier has not run yet | A reload waits until each earlier raise has finished or sleeps. |
| an update that has read the old size | The lowering counts as a truncation, so the update does not raise. Before a SETATTR or LINK reply it is repeated. |
| a SETATTR or LINK reply that its thread has not applied | The READ waits for that thread. |
| a slow READ of the old version | It raises only while its lease covers that version. |

**The blocked reload** later zeroes the rest of the page (`mm/truncate.c:245`), even if that has newer bytes by then. A READ beyond that size therefore waits 0.25 s for the reload, and then fails.
The kernel repeats a failed readahead, but a second failure is SIGBUS. So the file must not grow meanwhile. A load of two `sendfile` loops, faults, `fstat` and `fchmod`, beside foreign appends and truncations, showed each step:

| version | result |
|---|---|
| before | 13% of 267,000 copies had zeros. |
| only that refusal | No zeros, but SIGBUS after about 200 truncations. |
| A recall waits for the reload, which `fstat` also runs under a lease. READs join that lease. | The same beside `fchmod`, after a stall of 0.8 s. The reload read the inode, the replicas disagreed, and the read repair waited for the recall. |
| Reloads and READs use the inode that the lease has read. | The same. The READ had queued behind an update whose read was stuck in that way. |
| An update excludes page reads only if the pages differ. | No zeros in 515,000 copies, and no error in 2,957 truncations. |

The refusal remains possible after an expiry, beside own writes, or if the mount holds a lock on the file, because each READ then reads the inode.

A mount that can reach the file neither by handle, nor through the caller's descriptor, nor through its mount point refuses the READ with EIO (`test_sendfile_fails_if_the_mount_cannot_lower_the_size`).

**Cost.** Four GETATTR requests for the first read of the last page after a file has shrunk, and nothing otherwise.

## Impossible: a thread stalls between the page and the size

1. `filemap_splice_read` takes references to the pages (`mm/filemap.c:2938`), and then reads `i_size` (line 2950). It holds no lock of the page or the inode, sends no request, and does not check again that the page is still in the file (line 2978).
2. An invalidation removes a page whatever its references (`mm/truncate.c:574`). Each `mmap` of the file does that without a request (`fs/fuse/file.c:2647`), and so does each write, before its request (line 1623).
3. Every notification finds its pages through the file, so none can change a removed page.

Take two runs. In both, the last page is cached, a program maps the file, and another mount appends. In run 1, thread T has stalled between lines 2938 and 2950 before the `mmap`. In run 2, T has stalled before it entered `sendfile`.
The mount gets the same requests in both. Then another thread calls `fstat` and `sendfile`. In run 2 it must get the appended bytes, so the mount raises `i_size`. It does the same in run 1, where T then copies the zeros.

| attempt | why it fails |
|---|---|
| Fill the page in place with `FUSE_NOTIFY_STORE` before the size grows | The store raises `i_size` (`fs/fuse/dev.c:1679`) before it copies (line 1694), so every reader could see the zeros. By 2, the page may also be gone. |
| Fill it by a cached write of the notifier, which copies first | By 2. The lease must also drop the page before the appended bytes are known. |
| Detect the reference, since `POSIX_FADV_DONTNEED` spares a referenced page | By 2. A socket also keeps references for as long as its peer does not read. |
| Never cache a padded page | Every `sendfile` and every mapping of a file's end would fail. |
| Wait for T, by `/proc` | No request names T, and `/proc/PID/syscall` shows `running` in both runs. The mount would have to wait for every runnable thread that may have the file open, before each growth. It does not see those of other PID namespaces, and one starved thread would block the file. |

T must stall within a few instructions, for as long as the recall, the append and the raise take. That needs a kernel that preempts itself, or a paused virtual processor.
A real-time process preempted a `sendfile` loop during each append for 40 s, and no zeros appeared, but that kernel ran with `preempt=none`. So there is no test.
`read` does not use the page cache, and is not affected.
