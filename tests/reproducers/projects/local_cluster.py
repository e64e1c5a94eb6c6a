"""Starts and removes a local cluster for a script whose first argument is the mendfs executable."""
import contextlib
import ctypes
import errno
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback

EXECUTABLE = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
LIBC = ctypes.CDLL(None, use_errno=True)
MNT_FORCE = 1
MNT_DETACH = 2
CLIENT_GROUP_ID = 4000  # Its members can read client.key.
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Runs the cleanup after a timeout.


class Cluster:
    def __init__(self, directory, mount_count):
        self.directory, self.config = directory, f"{directory}/cluster.toml"
        self.mounts = [f"{directory}/mounts/{index}" for index in range(mount_count)]
        self.disks = []

    def get_process_options(self, user_id=0):
        options = {"env": {**os.environ, "MENDFS_CONFIG": self.config}, "cwd": "/"}
        if user_id != 0:
            options.update(user=user_id, group=user_id, extra_groups=[CLIENT_GROUP_ID])
        return options

    def run_mendfs(self, *arguments, check=True, user_id=0, timeout=240):
        result = subprocess.run(
            [EXECUTABLE, *map(str, arguments)],
            timeout=timeout,
            capture_output=True,
            errors="backslashreplace",
            **self.get_process_options(user_id),
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"mendfs {arguments} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result

    def start_mendfs(self, *arguments):
        return subprocess.Popen(
            [EXECUTABLE, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            **self.get_process_options(),
        )

    def control_cluster(self, verb, *arguments):
        return self.run_mendfs("cluster", verb, self.directory, *arguments)

    def get_usage(self, path):
        return json.loads(self.run_mendfs("project", "usage", path, "--json").stdout)

    def list_trash(self, path, *arguments, user_id=0):
        result = self.run_mendfs("trash", "list", path, "--json", *arguments, user_id=user_id)
        return json.loads(result.stdout)["items"]


@contextlib.contextmanager
def start_cluster(set_count=1, mount_count=1, disk_bytes=0):
    """With disk_bytes, each server stores its replica on a tmpfs of that size, listed in cluster.disks."""
    directory = tempfile.mkdtemp(prefix="projects-cluster-")
    os.chmod(directory, 0o755)
    cluster = Cluster(directory, mount_count)
    try:
        cluster.control_cluster("up", "--sets", set_count, "--mounts", mount_count)
        if disk_bytes != 0:
            cluster.control_cluster("down")
            for index in range(3 * set_count):
                disk = f"{directory}/servers/{index}"
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", f"size={disk_bytes}", "tmpfs", disk], check=True
                )
                cluster.disks.append(disk)
                cluster.run_mendfs("format", "server", "--index", index)
            cluster.control_cluster("up")
        os.chown(f"{directory}/client.key", 0, CLIENT_GROUP_ID)
        os.chmod(f"{directory}/client.key", 0o640)
        yield cluster
    finally:
        for mount in cluster.mounts:
            LIBC.umount2(mount.encode(), MNT_FORCE)  # Aborts the connection of a blocked mount.
        cluster.run_mendfs("cluster", "down", directory, check=False)
        for disk in cluster.disks:
            LIBC.umount2(disk.encode(), MNT_DETACH)
        subprocess.run(["rm", "-rf", "--one-file-system", directory])


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def get_outcome(function, *arguments):
    """Returns the function's result, or the name of its errno."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def run_shell(command, user_id):
    return subprocess.run(
        ["sh", "-c", command],
        user=user_id,
        group=user_id,
        extra_groups=[],
        cwd="/",
        capture_output=True,
        text=True,
        timeout=60,
    )


def wait_until(predicate, timeout, interval=0.5):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def run_script(main):
    """main() returns (has_bug, verdict)."""
    try:
        has_bug, verdict = main()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {verdict}")
    sys.exit(int(has_bug))
