# Four operator's procedures that went wrong

**Found by** an independent model-run test of the operator's commands.

| symptom | cause | fix | test |
|---|---|---|---|
| A power cut soon after moving a cluster destroyed all three stores. | `server adopt` synced only its own files, not the copy. | It syncs the file system first. | `adopted_copy_is_not_durable.py` |
| A former machine of a server joined the set while the present one rebooted, which left two intact disks without a quorum. | An empty server claimed its own index as soon as no peer reached the member. | If it has set a store aside, or has seen another machine with its index, both voting peers must first connect back to it, and the answer must not come from the member's store. | `old_machine_displaces_rebooting_server.py` |
| `spare add` with an older file put a spare on an added host into a new failure domain. | The default came from the file alone. | It comes from the file and the layout. | `spare_add_ignores_domain_of_added_host.py` |
| `upgrade finalize` missed an older mount with the command's host name and process id. | Those two identified a program. | The release and the feature level count too. | `finalize_misses_client_with_own_process_id.py` |

**Cost.** One more round trip before the rebuild of an unusable store.

**Left open.** A second machine with an empty directory that first starts during the reboot still joins. The first version checked every empty server. That shifted the schedule of
`BlobStreamRateTest.BusyHardDisksRebuildFramesInPieces`, in which one call then took 241 ms against a limit of 200 ms. The cause of that delay was not found, so it can probably occur in any rebuild on busy hard disks.
