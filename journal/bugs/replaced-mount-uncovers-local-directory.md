# A repeated mount uncovered the local directory

**Found by** an independent model-run test of the journal's admitted gaps.

**Symptom.** While `mendfs mount` replaced a failed mount, a job that retried `mkdir -p` and `cd` wrote its frames to the local disk, without an error: 10 of 10 runs with a retry each millisecond.
After a mount's crash, the manual prescribed `umount --lazy && mount`, which has the same gap for the whole start.

**Cause.** The command unmounted the cover, and then mounted. libfuse cannot mount on a disconnected directory, because it calls `stat` first.

**Fix.** The invariant: from the failure until the new mount, some mount always covers the directory. A thread enters a mount namespace of its own, uncovers the directory there, mounts with libfuse, and takes a detached copy with `open_tree`.
The main thread attaches that with `MOVE_MOUNT_BENEATH`, and then unmounts the cover. A dead mount is replaced in the same way, so it needs no `umount`.

| rejected option | why |
|---|---|
| Always mount on top of the cover | Every `umount` would have to be repeated. It remains for Linux before 6.5, which cannot mount beneath. |
| There, let the exiting process remove the cover | After a lazy unmount, that could remove the cover of a later failed mount. |
| Call `mount(2)` without libfuse | It would repeat libfuse's parsing of the options. |

**Still open.** Without root, `fusermount3` can mount neither on a disconnected directory nor below it, so the gap remains. `systemctl restart` of the mount unit also unmounts first.

**Test.** `test_replaced_mounts.py` stretches each step to 0.2 s with `strace`; its eight cases for root failed without the fix. `listed/remount_uncovers_local_directory.py` passes.
The path for earlier kernels ran only with an injected EINVAL.

**Cost.** Before Linux 6.5, a mount that has replaced a failed one needs two `umount` commands.
