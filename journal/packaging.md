# The package under a real systemd

`tests/cluster/test_package.py` unpacks the package and verifies its units, but never installs it or boots. The units,
the fstab line and a mount by an ordinary user had therefore never run.

## Method

A Debian 12 guest from `debootstrap --variant=minbase`, with systemd 252, udev and Debian's kernel 6.1.176, in QEMU's
software emulation without a network. `apt install --no-install-recommends` installed the package. Three servers on three
ext4 disks, the monitor and a mount were set up by following `docs/operations.md`. Emulation judges function, not speed.

## What worked unchanged

The declared dependencies; the deployment steps; the restart after SIGKILL; a reinstall and restart under a live mount; the
replacement of a disk; a server that waits for its missing disk instead of rebuilding on the root file system; an unmount
with all servers stopped (5 s). An ordinary user could mount through `fusermount3`, through an fstab line with `user`, and with
`mendfs cluster up`, and was held to file permissions.

## The mount did not survive a reboot

The mount unit gave up after 7 s without a quorum, 1 s before the servers started, and systemd does not retry a mount.
With `nofail`, nothing waited for it, and the mount point stayed an empty local directory. A power cut would do that
to every render node that boots faster than the servers.

| option | result |
|---|---|
| Order the server units before `remote-fs-pre.target` | Not tried. It helps only a mount on a storage machine, and forms an ordering cycle if a server's disk is itself `_netdev`. |
| Retry until the cluster answers | Not tried. systemd ends a mount after 90 s by default, and without that limit the boot waits for the cluster. |
| `x-systemd.automount` | Not tried. It needs no code, but works only under systemd, and each access during an outage starts a process. |
| Mount anyway if `nofail` is given | Not tried. systemd removes `nofail` from the options that it passes to `mount`. |
| Always mount anyway | A wrong key or address would no longer fail an interactive mount. |
| A new option, `allow_unavailable` | A boot during an outage ends in the same state as an outage after the boot. With two servers disabled, the guest booted and mounted, calls failed with EROFS, and they succeeded once the servers started. **Chosen.** |

At shutdown the servers stopped before the mount. That matters only if one machine has two servers of a set, so the guide
gives `x-systemd.after=` for that case. With it, a service could still write to the mount while it stopped.

## Other faults

| fault | fix |
|---|---|
| Debian's installer maps the machine's name to 127.0.1.1, so a server configured by that name listened only on loopback. Found by reading, and reproduced in a network namespace. | Such a name binds all addresses. A warning alone would have left the guide's own example broken. |
| libfuse rejected `remount`, `relatime`, `nodiratime` and `lazytime`. | The helper passes a remount to the kernel, and drops the others. |
| A remount without an fstab line ran `mount.fuse3`, which gave a usage error. | The helper is also installed as `mount.fuse.mendfs`. |
| No script disabled the units at a purge. | `postrm`. |
| A second `./dev package` after an interrupted one failed to link objects of two profiles. | The optimized build starts from an empty directory. |
| The guide did not ask for `nofail` on data disks, without which one dead disk stops a machine's boot. | The guide gives the line. |

## Linux 6.1

Of 25 POSIX tests that ran in the guest, chosen mostly for their dependence on the kernel, 19 passed. Four need shared
mappings (Linux 6.6), and two need requests of over 256 pages (6.13). `docs/posix.md` states both limits, and these tests
now skip on older kernels.
