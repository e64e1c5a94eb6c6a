"""Starts and removes a local cluster for a script whose first argument is the mendfs executable."""
import contextlib
import ctypes
import errno
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

EXECUTABLE = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
MNT_FORCE = 1
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Runs the cleanup after a timeout.


class Cluster:
    def __init__(self, directory, mount_count):
        self.directory, self.config, self.local = directory, f"{directory}/cluster.toml", f"{directory}/local"
        self.mounts = [f"{directory}/mounts/{index}" for index in range(mount_count)]

    def run_mendfs(self, *arguments, check=True, timeout=200):
        result = subprocess.run(
            [EXECUTABLE, *map(str, arguments)],
            timeout=timeout,
            capture_output=True,
            errors="backslashreplace",
            cwd="/",
            env={**os.environ, "MENDFS_CONFIG": self.config},
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"mendfs {arguments} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result

    def get_usage(self, path):
        return json.loads(self.run_mendfs("project", "usage", path, "--json").stdout)

    def list_trash(self, path):
        return json.loads(self.run_mendfs("trash", "list", path, "--json").stdout)["items"]


@contextlib.contextmanager
def start_cluster(set_count=1, mount_count=1, capacity_bytes=0, mount_options=None):
    directory = tempfile.mkdtemp(prefix="studio-cluster-")
    os.chmod(directory, 0o755)
    cluster = Cluster(directory, mount_count)
    up_arguments = ["cluster", "up", directory, "--sets", set_count, "--mounts", mount_count]
    up_arguments += ["-o", mount_options] if mount_options else []
    try:
        cluster.run_mendfs(*up_arguments)
        if capacity_bytes != 0:
            cluster.run_mendfs("cluster", "down", directory)
            write_file(
                cluster.config,
                re.sub(
                    rb"capacity_bytes = \d+",
                    b"capacity_bytes = %d" % capacity_bytes,
                    read_file(cluster.config),
                ),
            )
            for index in range(3 * set_count):
                shutil.rmtree(f"{directory}/servers/{index}")
                os.mkdir(f"{directory}/servers/{index}")
                cluster.run_mendfs("format", "server", "--index", index)
            cluster.run_mendfs(*up_arguments)
        os.mkdir(cluster.local)
        yield cluster
    finally:
        for mount in cluster.mounts:
            ctypes.CDLL(None).umount2(mount.encode(), MNT_FORCE)  # Aborts the connection of a blocked mount.
        cluster.run_mendfs("cluster", "down", directory, check=False)
        subprocess.run(["rm", "-rf", "--one-file-system", directory])


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def get_errno_name(function, *arguments):
    """Returns None if the call succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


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
