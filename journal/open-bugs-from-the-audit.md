# Open bugs that the known issues had omitted

A model-run audit compared the journal and the manual with the README. These cases were admitted there as limits or remainders of a fix. No fix was tried for them.

| bug | why it is open | test |
|---|---|---|
| Wall clocks order `server adopt` and `server recover`. | Two offline stores that know nothing of each other [share no other order](bugs/recovery-epoch-below-adoption.md). The test checks only the epochs. | `KnownIssueRecoveryExceedsTheEpochOfAnAdoptionWithAFastClock` |
| `client.key` gives access to every file. | Servers cannot tell the holders of one key apart. A fix needs a credential for each user, and checks on the servers. | `test_holder_of_the_client_key_cannot_read_a_private_file` |
| Set-id bits follow a guess for a caller in another PID namespace. | [Proof](permissions.md#what-the-kernel-makes-impossible). | `test_truncation_by_a_group_member_keeps_the_setgid_bit_in_another_pid_namespace` |
| `chown(-1, -1)` returns 0 instead of `EPERM`. | The same page. | `test_empty_chown_of_a_foreign_setuid_file_is_denied_beside_a_writer` |
| An open FIFO is not kept beyond 100,000 cached special files. | The mount [sees no open of a FIFO](bugs/cached-fifos-exhaust-open-files.md), so it cannot choose which to keep. | `KnownIssueUnlinkedFifoIsKeptBeyondTheSpecialFileLimit` |
| A thread that does not run for 0.25 s after a reply prolongs old names and attributes. | The kernel [starts the timeout when that thread runs](busy-directories.md). An unlimited wait for its next request would block a change for ever. | None: it needs a thread that is preempted at that point in the kernel. |
| A log file on a hung disk blocks the event loop. | A [queue would lose the last lines](bugs/stalled-log-hangs-mount.md) before a crash. | `test_log_file_on_a_frozen_file_system_blocks_no_call` |
| Two machines that run as one spare join two sets. | Each set [chooses its members alone](bugs/duplicate-spare-blocks-rebuild.md). | `KnownIssueTwoMachinesWithOneIndexJoinAtMostOneSet` |
| A membership proposal on one of two partitioned peers keeps a server waiting. | See [the fix for records](bugs/admission-waits-for-blocked-barrier.md). | None; it was not reproduced. |

An independent model-run test of the package, in a guest with systemd 252, found two more. Neither has a test in the project.

- The [cover of a failed mount](bugs/failed-mount-leaves-local-directory.md) is in the mount table, so its unit becomes active. Without the cover, other jobs would write to the local disk.
- `RequiresMountsFor` stops a server whose device has vanished, before its third failure reports a dead disk. Without that line, the server could rebuild itself on the root file system.

The `KnownIssue` tests run in the simulator, and those bugs were not shown on real processes.
