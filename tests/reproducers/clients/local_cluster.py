"""Starts and removes a local cluster for a reproduction script. sys.argv[1] is the mendfs executable."""
import contextlib
import errno
import os
import signal
import subprocess
import sys
import tempfile
import traceback

EXECUTABLE = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20


def run_mendfs(*arguments, check=True, timeout=120):
    return subprocess.run(
        [EXECUTABLE, *map(str, arguments)],
        check=check,
        timeout=timeout,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )


def get_errno_name(error):
    return errno.errorcode.get(error.errno, str(error.errno))


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config = f"{directory}/cluster.toml"
        self.mount_processes = {}

    def control_servers(self, action, *server_indexes):
        for server_index in server_indexes:
            run_mendfs("cluster", action, self.directory, server_index)

    def signal_servers(self, signal_number, *server_indexes):
        """Starts no process, whose exec would wait for the buffered writes of the inherited descriptors."""
        for server_index in server_indexes:
            with open(f"{self.directory}/run/server-{server_index}.pid") as file:
                os.kill(int(file.read().split()[0]), signal_number)

    def add_mount(self, name, options=None, config=None):
        """Starts a mount process, and returns the mount point."""
        path = f"{self.directory}/{name}"
        os.makedirs(path, exist_ok=True)
        with open(f"{path}.log", "a") as log:
            process = subprocess.Popen(
                [
                    EXECUTABLE,
                    "mount",
                    "--foreground",
                    "--config",
                    config or self.config,
                    *(["-o", options] if options else []),
                    path,
                ],
                stdout=log,
                stderr=log,
            )
        self.mount_processes[path] = process
        while not is_mounted(path):
            with contextlib.suppress(subprocess.TimeoutExpired):
                raise RuntimeError(f"the mount at {path} exited with {process.wait(0.05)}")
        return path

    def remove_mounts(self):
        for path, process in self.mount_processes.items():
            process.send_signal(signal.SIGCONT)
            process.terminate()
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
            if is_mounted(path):
                subprocess.run(["umount", "--force", "--lazy", path], timeout=60)


def is_mounted(path):
    with open("/proc/self/mounts") as mounts:
        return any(line.split()[1] == path for line in mounts)


@contextlib.contextmanager
def start_cluster(set_count=1):
    cluster = Cluster(tempfile.mkdtemp(prefix="cluster-"))
    os.chmod(cluster.directory, 0o755)
    try:
        run_mendfs("cluster", "up", cluster.directory, "--sets", set_count, "--mounts", 0)
        yield cluster
    finally:
        cluster.remove_mounts()
        run_mendfs("cluster", "down", cluster.directory, check=False)
        subprocess.run(["rm", "-rf", "--one-file-system", cluster.directory])


def run_reproduction(find_bug):
    """`find_bug` returns a description or None. Exits with 1 for a bug, 0 for none, 2 for an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        description = find_bug()
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the bug did not show")
    sys.exit(1 if description else 0)
