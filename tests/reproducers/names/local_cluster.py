"""Starts and removes a `mendfs cluster up` cluster. sys.argv[1] is the mendfs executable."""
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import traceback

IS_CONTROL = "--control" in sys.argv


class LocalCluster:
    def __init__(self, set_count=1, mount_count=2, arguments=()):
        self.executable = os.path.abspath(sys.argv[1])
        self.directory = tempfile.mkdtemp(prefix="record-")
        os.chmod(self.directory, 0o755)
        self.config = f"{self.directory}/cluster.toml"
        self.arguments = ("--sets", set_count, "--mounts", mount_count, *arguments)
        self.mounts = [f"{self.directory}/mounts/{index}" for index in range(mount_count)]

    def run_mendfs(self, *arguments, check=True, timeout=120):
        return subprocess.run(
            [self.executable, *map(str, arguments)],
            check=check,
            timeout=timeout,
            capture_output=True,
            text=True,
        )

    def run_command(self, *arguments, **keywords):
        return self.run_mendfs(*arguments, "--config", self.config, **keywords)

    def control_server(self, action, server_index):
        self.run_mendfs("cluster", action, self.directory, server_index)

    def get_pid(self, name):
        """`name` is server-N or mount-N."""
        with open(f"{self.directory}/run/{name}.pid") as pid_file:
            return int(pid_file.read().split()[0])


@contextlib.contextmanager
def start_cluster(*arguments, **keywords):
    cluster = LocalCluster(*arguments, **keywords)
    try:
        cluster.run_mendfs("cluster", "up", cluster.directory, *cluster.arguments)
        yield cluster
    finally:
        cluster.run_mendfs("cluster", "down", cluster.directory, check=False)
        subprocess.run(["rm", "-rf", "--one-file-system", cluster.directory])


def run_reproduction(reproduce, timeout=170):
    """`reproduce` returns (has_shown, summary). Exits with 1 for the bug, 0 without, 2 for a failure."""

    def raise_timeout(*_):
        raise RuntimeError(f"the script was terminated or exceeded {timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    signal.alarm(timeout)
    try:
        has_shown, summary = reproduce()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print("BUG:" if has_shown else "OK:", summary)
    sys.exit(int(has_shown))
