# Callers that the mount cannot inspect

## Problem

Some requests mean different things for different callers, and only `/proc` tells them apart. It shows nothing for a caller outside the mount's PID namespace, and no system call for io_uring, a 32-bit
program or an untraceable one. The mount then guessed, which gave two losses and four wrong answers. Refusing every request with the thread id 0 would have closed most of them, and would have ended
mounts in sidecar containers. The rule is instead that only the ambiguous request fails. Kernel functions below are those of Linux 6.12; the tests ran on 7.3.

## A write or truncation at the cached size

`generic_write_checks` replaces the offset of a write with `RWF_APPEND` by `i_size`, and `fuse_do_truncate` rolls a failed asynchronous write back to `i_size`. The requests equal a `pwrite` and an `ftruncate`.
Both read `i_size` under the inode's lock, but a `stat` can change it before the request arrives. That defeated the [announcements](bugs/aio-rollback-uses-spare-announcement.md), and a
[withdrawn attempt](bugs/ftruncate-loses-its-announcement.md) that compared with the present size.

| option | verdict |
|---|---|
| An announcement holds only for its thread's next request. | Unknown threads share the id 0, so any `stat` would cancel an `ftruncate`. |
| Claim that the file has `security.capability`. The kernel then sends REMOVEXATTR under the lock, before each real truncation. | Not built. It adds three requests, an empty SETATTR to each `fallocate`, and does nothing for appends. |
| Compare with the range of the sizes that the kernel was told. | A `stat` beside the mount's own write widens the range, so a program that rewrites its header would fail with no other mount involved. |
| Wait for the inode's lock with `FUSE_NOTIFY_INVAL_ENTRY` after each change of the size. | Not built. It deadlocks with an announcement under that lock, and relies on the order of two checks in `fuse_reverse_inval_entry`. |
| **Keep every value that `i_size` may have had since the previous holder of the lock** (`SizeHistory`). | Chosen. |

A request whose argument is not among those values is a `pwrite` or an `ftruncate`. One whose argument is the file's size has the same effect either way, so it is applied on that condition. Only the rest is ambiguous.
The announcements are no longer counted, so a failed write no longer cancels another thread's `ftruncate`: `test_ftruncate_succeeds_beside_failed_writes_in_another_pid_namespace`.

The refusal is EINTR, and not ESTALE. Nothing has been applied, and Python, among others, repeats the call by itself. The kernel repeats neither.

**Cost.** The first such write at an outdated end fails once, also under a lock, and also if it was a plain write. An `ftruncate` to any size but a cached one no longer reads `/proc`.
With `buffered_writes` the write has returned before the condition is known, so it fails later with EIO. Not buffering it would have turned the option off for every sequential writer in such a mount.

**Left.** `RWF_NOAPPEND` at exactly a cached size, through a descriptor with `O_APPEND`, equals an ordinary append in every field. Refusing both would fail appends beside another mount's, so it is appended.
At any other offset it gives EOPNOTSUPP, as before Linux 6.9.
A second, model-run check confirmed that the requests are equal: a WRITE has the flags of its descriptor, and of the call only those for syncing. So no answer is right for both.
The refusal that `RWF_APPEND` gets would work here too, but would give EINTR to an ordinary append after each append of another mount.

## Set-id bits

Whether a truncation, `fallocate`, write or `chown` clears a bit can depend on `CAP_FSETID` and on supplementary groups. Only WRITE reports the first, and no such request reports the second.
`FUSE_HANDLE_KILLPRIV_V2` would report the capability of a truncation, but lets the kernel omit the announcement that `fuse/page_cache/resizes` needs. So the change fails with EPERM if the answers differ.
`cp -a`, tar and rsync set these bits last, and are not affected. The comparison of 2,500 random calls with the local disk now also runs with set-id bits for all nine kinds of callers.

My first version decided after it had modified the proposal. A round keeps what a failed mutator has changed, so the refused write would have been stored. The mode is now computed first.

The empty SETATTR that precedes a `fallocate` of a set-id file equals `chown(-1, -1)`. The system call decides, and for an unknown one both get EPERM.

`setattr_prepare` removes the set-gid bit of a `chmod` by the cached group. The mount looked only for a change of the group that the kernel had not been told yet. It now also refuses
for 0.25 s after the first reply with the new group, the time within which a thread is assumed to run. An open for writing waits that long, so that `fchmod` through a new descriptor works.

## A second kernel inode

Without thread ids, each lookup of a moved file may be that of a [rename's target](kernel-contract.md#identity), and gets an alias with its own pages.

| option | verdict |
|---|---|
| Return the first node once its old name has not been looked up for 0.25 s. | A slower rename would report a success that it did not have. |
| Refuse to open the alias. | Safe, but a rotated log would be unreadable while its writer has it open. |
| **At the OPEN of the alias, move its name to the open node, and answer ESTALE.** | Chosen. The kernel repeats the call, and finds the open node. |

The OPEN is the evidence that the lookup lacked. The alias has got its name under the directory's lock, which a rename onto that name holds across both lookups. So no rename that found the open node
before the alias existed can still look that name up. An alias that is older than the open node's latest lookup, or has several links, gives no such proof, and lookups no longer return it.

**Cost.** One repeated `open` after each such rename. An open without a name, as through `/proc/self/fd`, or one that a second rename overtakes, fails with ESTALE.

## Measured cost

Medians in ms on a mount in its own PID namespace, in three alternating runs. The load average reached 97 on 32 cores, so the noise exceeds most differences.

| call | release 0.2.2 | now |
|---|---|---|
| publish a frame of 4 KiB | 11.2, 14.1, 12.2 | 10.4, 14.5, 12.1 |
| `pwrite` at an outdated end, with its repetition | 3.1, 4.1, 1.9 | 2.1, 4.0, 5.5 |
| `open` after another mount's rename of an open file | 1.4, 2.9, 2.3 | 2.6, 5.0, 2.3 |

## LMDB's lock table

A mount [trusted the table](bugs/lmdb-trusts-foreign-lock-table.md) for 5 s after it had released the mapping lock. With a clock that stood still during a pause, it admitted a process after another mount had stopped
without saving the table: `test_lmdb_table_of_a_stopped_mount_is_not_trusted_after_a_pause` fails on release 0.2.2. The lock now stays from a process's exclusive request until it gets a lock, or the table is closed.
Trust needs an unbroken lock, so it no longer matters how another mount has lost its own, and a stopping mount [releases it](bugs/lmdb-trusts-table-of-stopped-mount.md) at once again.
