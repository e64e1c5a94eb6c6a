# Reads from the kernel's page cache

**Problem.** A direct read costs a request, about 31 µs. A frame read in 3,000 pieces reached 9.2 a second, against 40 on MooseFS, and a texture 6,200 MB/s against 17,200.
Line numbers are those of Linux 6.12, and the runs were on Linux 7.3.

## Why a lease is not enough

`filemap_read` copies one batch of pages after another, holds no lock, and reports no end. A read that spans a recall continues with the pages of the next version.
A prototype with correct [page leases](page-leases.md) tore 13 of 4,665 reads. Failing the later pages tore none, but the kernel returns the bytes that it has copied before an error: 3 of 14,478 reads were short.

| option | result |
|---|---|
| Wait at a recall until the running reads have ended, and then serve the new version | The mount does not see those reads, so it could only wait for some time. A throttled thread would get a torn read. Not built. |
| Fail every page read of an outdated descriptor | The prototype, with its short reads. |
| Complete the read with the new version, and correct its buffer through `/proc` | A second running read takes those pages without a request. Not built. |
| **Pin the node to one version. Fail new reads before they copy, and complete the running ones from that version.** | Built (`fuse/page_cache/cached_reads`). |

With `FUSE_AUTO_INVAL_DATA`, each cached read first checks the attribute timeout (`fs/fuse/file.c:1070`). That timeout is under the inode's lease, so after a change the read sends GETATTR, and fails whole.
A READ for an outdated node thus belongs to a running read, a page fault or `sendfile`. `/proc` tells which, and only the first is served.

| rule | without it |
|---|---|
| Each reply for a pinned node has the pinned size. | A `chmod` after a truncation would cut a running read, or pad it with zeros. |
| The recall asks the replicas to [keep the overwritten blobs](bugs/overwrites-starve-reader.md). | They are freed at the commit, and the running read would be short. |
| Without that request, no earlier page is served. | A read that had passed the check before a change, but found no page, met no recall. It got some earlier pages before they were freed. An independent model-run test saw 2 short reads in 1,600 races on an overloaded machine. |
| An open for writing, or a truncation, first outdates the mount's pinned nodes, and gets another node. | Own changes recall no page, and the kernel drops or cuts the pages of the node that it writes. |
| Bytes count as equal if the content version or the change time is. | A merge or a repack would end the descriptors of a frame that has just been published. |
| A file gets direct handles for 10 s after it has outdated a node. | The kernel repeats an `open` only once after ESTALE. |
| A node is not pinned if the mount's lease has a later version. | The kernel could cache those attributes, and a new read would count as a running one. |

Outdating the nodes at the first own write, instead of at the open, would spare readers beside `touch`. It needs a hook in each of six write paths, and was not built.

## Impossible: a mapping beside the completion of a read

Thread T has copied the first page of a read when another mount's write is acknowledged; a writer waits at most for a lease. T then asks for the second page.
The new page tears the read, and an error makes it short. The old page enters the page cache, where a page fault and `sendfile` take it without a request, and without the check of the attributes.
No request shows that the node is mapped. The mount chooses the old page, and the notifier drops it 2 ms after the read's last request.

## Speed

On a busy machine, a sequential read is bound by the mount's event loop. Before the record layer, it spent 26% in the cipher, 10% in libssl's copies, 7% in checksums, 10% in the receive, and 25% in the reply, for which the kernel pins and copies the pages.
No read inspects `/proc` on a mount by root. Each row below is one run on an overloaded machine, so it gives processor time.

| change | gain by itself | cost |
|---|---|---|
| A page read uses the inode that its lease has read | One round trip less for each READ of a file without a read lease; not measured alone. | None with locks on the file, which still read it. |
| Replies from 256 KiB on leave the loop (`fuse/reply_threads`) | The loop needs 741 ms for 512 MiB instead of 963. | Two wake-ups for each reply. Removed again for direct reads, see below. |
| The same with a readahead of 1 MiB, with `cached_reads` | 666 instead of 922 ms; for 16 frames in pieces, 407 instead of 499. | A page fault reads 1 MiB around it. It needs root. |
| The pages of a closed file outlast the lease | A later open reads no page again. They were dropped within 0.4 s. | That open waits for the lease, as its first read would. |

On the idle machine, with `bench/compare.py --systems mendfs mendfs-cached --workloads read-sequential read-pieces read-texture`: encrypted, every byte verified, three alternating runs, median (worst).
"Before" is 69e1e714, which has the option and the record layer. "After" is 2f373865, which adds the last three rows above, and other work of those ten minutes.

| | before | after | goal |
|---|---|---|---|
| sequential, MB/s | 802 (761) | 803 (743) | 1,660: **missed** |
| in 3,000 pieces, per s | 7.2 (6.4) | 7.2 (7.1) | 18.4: **missed** |
| texture, MB/s | 5,015 (4,944) | 5,206 (3,782) | |
| `cached_reads`: sequential | 536 (532) | 792 (710) | |
| `cached_reads`: in pieces | 27.7 (23.3) | 32.0 (28.6) | 80: **missed** |
| `cached_reads`: texture | 14,319 (14,072) | 15,784 (15,563) | 25,800: **missed** |

The goals come from another day's runs, in which the released version read 9.2 frames a second. Neither it nor a peer ran beside these.

**A wrong guess.** The loop is not what bounds a sequential read there. The reply threads left its rate unchanged and raised the mount's time for a file from 255 to 305 ms, so direct reads no longer use them; 4b5f020d has that code.
Direct and cached reads reached the same rate in each run (803 and 792, 962 and 933, 743 and 710). The likely bound is the one disk of all servers, at about 1 GB/s, together with the benchmark's verification, during which nothing is read. That was not confirmed.
A cold frame of 12 MB in pieces shares that bound: 80 a second are 980 MB/s. The texture costs the mount under 1 ms for each 16 MiB, so its time is the readers' own copy and verification. It was not profiled.

**Small direct reads were not made faster.** The profile of 4 KiB pieces is flat: the mount's own code has 14%, and the rest is the kernel's two switches, the poll and the wake-up of the reader.
With reader and mount pinned to one processor, a piece took 26 µs instead of 36 to 48. A mount cannot pin its callers. FUSE over io_uring serves a request on its caller's processor, but needs a module parameter and a newer libfuse.
