# A client for render nodes

## Problem

Most render nodes run Rocky Linux 9, with glibc 2.34 and Linux 5.14. The Debian executable needs glibc 2.36 and about 50 shared libraries, so it cannot start there.

## Options

| option | for | against |
|---|---|---|
| Build on Rocky Linux, or against conda-forge's sysroot | the host's name services and security updates | A second tool chain and a second version of a dozen libraries. Every object is compiled again, and the tests do not run those objects. |
| Ship the shared libraries, and use the host's glibc | no compilation | Debian's libstdc++ is itself built against glibc 2.36. |
| Ship glibc and its loader too | no compilation | The loader's path is absolute, so the archive cannot move, or a wrapper changes `/proc/self/exe`. |
| **Link the same objects statically** | one file of 27 MB, 8.6 MB packed; one more link in CI | Name services, below. No library. |

Only the last was built. It is position-independent, so it keeps address randomization.

## What a static link needed

- **Name services.** A static glibc has `files` and `dns` built in, and loads any other module of `/etc/nsswitch.conf` from the host, together with the host's C library.
  Rocky lists `myhostname` and `sss`. `__nss_configure_lookup` restricts the lookups, and a test checks with strace that no `.so` file is opened.
- **fmt, spdlog and toml++** have no static archive in Debian. Their header-only modes would have meant compiling every object again. One source file instantiates them.
- **xxHash's archive** lacks the selection of vector instructions. Forwarding to the SSE2 code gave 7.8 GB/s instead of 26.9, which is 9% of a core at 1 GB/s. An AVX2 object gives 24.8.
- **`fusermount3`** is the host's, and only users other than root need it. Version 3.10 works with libfuse 3.14.

Following the manual on an older system found that its `mount --mkdir` needs util-linux 2.38. Rocky 9 has 2.37. [Another entry](verification-runs.md#static-client) lists the runs.

## subdirectory

The root node gets another file id. The difficulty is fstab: a node may boot before the servers, and the path cannot be resolved then. Failing would break that promise, and
showing the real root meanwhile would let jobs write to the wrong place. The root stays unresolved, and each request first tries to resolve it.

A working directory that another mount moves out of the subtree has no path below the mount point, so its calls get ESTALE, as on a covered mount.

## root_squash

The kernel checks permissions for the mount, and lets root pass. The mount already repeats those checks when the kernel's attributes may be old, so a squashed caller is one
for which the kernel's check never stands. A test compares 26 calls with those of the real user `nobody`.

- A cached name lets root walk through a closed directory without a request. Caching only below directories that `nobody` can search leaves a window of one lease after a `chmod`.
  So such a mount caches no name. A `stat` at depth 6 then takes 113 to 131 µs instead of 21 to 49 (three alternating runs, `-O1`, load average 80).
- The mount's own notification process runs as root, and must reach private directories to follow a move. It is not squashed.
- Before Linux 7.3, a failed lookup of a known directory detaches the mounts below it. Other users never get that far, because the kernel refuses them first. Squashed root gets ENOMEM there, as any caller does in an outage.
