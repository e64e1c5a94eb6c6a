"""The kernel's NFS server and client on a mendfs mount, in a guest of tests/kernels/run_in_kernel.sh.

The variable KERNEL_PACKAGE names a Debian kernel package, such as that of `apt-get download
linux-image-6.1.0-61-amd64-unsigned`. Needs the packages of run_in_kernel.sh, nfs-kernel-server and
nfs-common. The guest does not see /tmp, so the checkout and this directory must be elsewhere.
"""
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from gateway_cluster import (CHECKOUT, EXAMPLE_DIRECTORY, EXECUTABLE, GATEWAY_MOUNT, Cluster, run_command,
                             run_script)

NFS_MOUNT = "/mnt/gateway"
MODULE_OPTION = "--module-directory="


def start_gateway(module_directory):
    """Follows docs/workstations.md. Runs only in the guest, whose power-off is the cleanup."""
    run_command("modprobe", "--dirname", module_directory, "--all", "nfsd", "nfsv4")
    for path in ("/mnt", "/run", "/var/lib/nfs"):
        run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path)
    for path in (GATEWAY_MOUNT, NFS_MOUNT, "/var/lib/nfs/v4recovery"):
        os.makedirs(path)
    Path("/var/lib/nfs/etab").touch()
    cluster = Cluster("/tmp/cluster", 1)
    run_command(EXECUTABLE, "cluster", "up", cluster.directory, timeout=200)
    os.chmod(cluster.mounts[0], 0o777)
    cluster.start_gateway_mount()
    Path("/proc/sys/fs/leases-enable").write_text("0")
    run_command("mount", "-t", "nfsd", "nfsd", "/proc/fs/nfsd")
    run_command("mount", "--bind", EXAMPLE_DIRECTORY / "exports", "/etc/exports")
    run_command("exportfs", "-a")
    cluster.start_process("mountd", "rpc.mountd", "--foreground", "-N", "2", "-N", "3")
    run_command("rpc.nfsd", "-N", "3", "--grace-time", "10", "8")
    run_command("mount", "-t", "nfs4", "-o", "lookupcache=none,actimeo=1", "127.0.0.1:/", NFS_MOUNT)
    os.umask(0)
    print("the gateway is mounted", flush=True)
    return cluster


def run_script_in_guest(main):
    """main(cluster) returns (has_bug, verdict)."""
    for argument in sys.argv:
        if argument.startswith(MODULE_OPTION):
            run_script(lambda: main(start_gateway(argument.removeprefix(MODULE_OPTION))))
    verdict = "SETUP FAILED"
    try:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
            package = os.path.abspath(os.environ["KERNEL_PACKAGE"])
            run_command("dpkg-deb", "--extract", package, directory)
            run_command("depmod", "--basedir", directory, os.listdir(f"{directory}/lib/modules")[0])
            output = subprocess.run(
                [
                    "timeout",
                    "280",
                    CHECKOUT / "tests/kernels/run_in_kernel.sh",
                    package,
                    sys.executable,
                    os.path.abspath(sys.argv[0]),
                    EXECUTABLE,
                    *sys.argv[2:],
                    MODULE_OPTION + directory,
                ],
                capture_output=True,
                text=True,
                errors="replace",
            ).stdout
        print("\n".join(output.splitlines()[-25:]).replace("\x1b", ""))
        for line in output.splitlines():
            for prefix in ("BUG: ", "OK: "):
                if line.startswith(prefix):
                    verdict = line
    except Exception:
        traceback.print_exc()
    print(verdict)
    sys.exit({"BUG": 1, "OK": 0}.get(verdict.split(":")[0], 2))
