# Buffered writes that programs gain from

## The cost of a piece

**Problem.** A frame of 3,000 pieces took 628 ms of the mount's CPU at c68881f, and 138 ms at 857a52e.

**Cause.** A WRITE request omits `RWF_APPEND`, so each write at the cached size has its system call read from `/proc` (`bugs/append-flag-overwrites.md`). That is every piece of a frame.
The read ran in another thread, which cost two wake-ups, and a sleep whenever the caller was not asleep yet. The plan's guess, a flush by `getattr` between the pieces, was wrong: there is no such request.

| option | result |
|---|---|
| Make every such write conditional on the size, as for a hidden caller | Rejected. Two mounts that fill different parts of a file would get EIO. |
| Inspect only the first piece of a run | Rejected. It is a guess about the others. |
| A lease on the size | Not built. Virtual machines have no leases by default. |
| A second thread that polls | Not built. It doubles the CPU. |
| **Read `/proc/TID/syscall` on the event loop** | Built. After four reads that show a running thread, the other thread takes over. |

**Why the loop may read it.** The file takes the process's `exec_update_lock`. `execve` holds that only after the other threads have ended, and the caller cannot end before the reply.
An asynchronous write would break this, but the kernel waits for every write that extends the file. The loop therefore reads only if no size that the kernel may have used exceeds the offset.
On a preemptible kernel the read also waits for a caller that is preempted within the few instructions before it sleeps. `/proc/TID/wchan` could exclude that, at twice the cost.

## The writer's own calls

`fstat`, `lseek` with `SEEK_END` and `read` of the thread that wrote last now combine the stored file with the one write that has not been sealed. A write into that one changes it in memory.

- Writes in flight are awaited. One may have been stored and then overwritten by another mount, so its bytes could be older than the file's.
- If the buffer changes while the servers answer, the call flushes and asks again.
- `stat` by path still flushes. Its LOOKUP equals that of a `rename`, which must.
- Other threads still flush, so a `stat` by another process still means that other mounts see the bytes.

Real programs on one set, for an image of 2,048 x 2,048 pixels. The counts are the mount's, from one run each:

| program | writes | `fstat` and `lseek` | reads | requests that store the writes, before | after |
|---|---|---|---|---|---|
| `maketx --format tiff` | 1,596 | 1,416 | 143 | 4,671 | 311 |
| `oiiotool` to TIFF | 80 | 74 | 0 | 257 | 90 |
| `maketx` to OpenEXR | 2,729 | 0 | 0 | 107 | 108 |
| `oiiotool` to OpenEXR | 258 | 0 | 0 | 83 | 85 |

Each `lseek` to the end still asks two replicas, because another mount may have extended the file.
