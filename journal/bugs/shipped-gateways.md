# The shipped gateways served the local disk, listed nothing in an outage, and ignored ACLs

**Found by** an independent model-run test of the gateways.

| symptom | cause | fix | test, in `tests/reproducers/connectors` |
|---|---|---|---|
| An SMB client that was idle during an `umount` listed and wrote the gateway's own disk. | `root preexec` checks the mount only when a client connects. | That command now also gives the covered directory the mode 0, from a mount namespace of its own. So no client is connected while the local directory is accessible. | `samba_serves_local_disk_after_unmount.py` |
| In an outage, Samba listed 5 of 8 directories as empty, and gave ENOENT for existing frames. | Samba ends a listing at an error, and skips a name whose `stat` fails. So only a mount that waits gives right answers. | The share refuses connections unless the mount has an `outage_timeout` of at least 1000 s. | `samba_listing_is_empty_in_outage.py` |
| Through NFS-Ganesha, a group read a file with `group::---`, and `F_GETLK` missed the farm's locks. | Ganesha 4.3 checks only the mode, also on a local disk. | Its configuration is no longer shipped, and the manual says not to use it. | `ganesha_ignores_acls_and_foreign_locks.py`, which runs only if one is shipped again |

Each script showed its bug before, and passes now. The Samba scripts now mount with the manual's options; the one for the outage first tries the default ones, and keeps them if the share accepts them.

**A failed attempt.** Samba escapes `|`, `&` and `$` outside quotes, so the first `root preexec` refused every client. It is now one quoted `sh -c`.

**Not fixed.** Samba's `open` gives ENOENT for a frame that is being republished: 19 of 1,811 opens. The finder measured 109 of 20,174 on a local disk, so the fault is Samba's. No later Samba was tried.

**Cost.** An SMB call waits through an outage, until its client's own timeout. The gateway needs the package `attr`, and Ganesha's users must move to the kernel's NFS server.
