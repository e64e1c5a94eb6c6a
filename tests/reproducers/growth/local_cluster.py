"""Starts and removes a `mendfs cluster up` cluster for a reproduction script. sys.argv[1] is the mendfs
executable.
"""
import contextlib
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

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
START_TIME = time.monotonic()


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.5):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = predicate()
        if result:
            return result
        if time.monotonic() > deadline:
            return None
        time.sleep(interval)


class LocalCluster:
    def __init__(self, executable=None):
        self.executable = os.path.abspath(executable or sys.argv[1])
        self.directory = tempfile.mkdtemp(prefix="growth-")
        os.chmod(self.directory, 0o755)
        self.config = f"{self.directory}/cluster.toml"
        self.mounts = []

    def run_mendfs(self, *arguments, check=True, timeout=120, config=None):
        """A timeout gives the exit status 124."""
        command = [self.executable, *map(str, arguments)]
        try:
            result = subprocess.run(
                command,
                timeout=timeout,
                capture_output=True,
                text=True,
                env={**os.environ, "MENDFS_CONFIG": config or self.config},
            )
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(
                command, 124, (error.stdout or b"").decode(), (error.stderr or b"").decode()
            )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}:"
                f" {result.stdout[-1000:]} {result.stderr[-1000:]}"
            )
        return result

    def start(self, set_count=1, mount_count=1, arguments=(), store_settings=None):
        """`store_settings` are the keys of the [store] table."""
        self.mounts = [f"{self.directory}/mounts/{index}" for index in range(mount_count)]
        self.run_mendfs("cluster", "up", self.directory, "--sets", set_count, "--mounts", 0, *arguments)
        self.run_mendfs("cluster", "down", self.directory)
        self.write_settings(store_settings or {})
        # The segment size follows from the capacity at the time of the format.
        for name in os.listdir(f"{self.directory}/servers") if store_settings else ():
            shutil.rmtree(f"{self.directory}/servers/{name}")
            self.run_mendfs("format", "server", "--index", name)
        self.run_mendfs("cluster", "up", self.directory, "--mounts", mount_count, *arguments)

    def write_settings(self, store_settings):
        """Applies to the servers that start afterwards. Polling is turned off to save CPU time."""
        text = open(self.config).read()
        text = re.sub(
            r"(?m)^(server_polling|mount_polling|%s) = .*\n" % "|".join(store_settings or ["unused"]),
            "",
            text,
        )
        lines = "".join(f"{key} = {value}\n" for key, value in store_settings.items())
        text = (
            text.replace("[store]\n", "[store]\n" + lines)
            if "[store]\n" in text
            else text + "\n[store]\n" + lines
        )
        with open(self.config, "w") as file:
            file.write("server_polling = false\nmount_polling = false\n" + text)

    def control_server(self, action, *server_indexes):
        for server_index in server_indexes:
            self.run_mendfs("cluster", action, self.directory, server_index)

    def add_set(self):
        self.run_mendfs("cluster", "add-set", self.directory)

    def get_json(self, *arguments):
        return json.loads(self.run_mendfs(*arguments, "--json", check=False).stdout)

    def get_output(self, *arguments, **keywords):
        result = self.run_mendfs(*arguments, check=False, **keywords)
        return f"{result.stdout}{result.stderr}(exit status {result.returncode})"

    def get_set_progress(self, set_index):
        return next(row for row in self.get_json("rebalance", "status")["sets"] if row["index"] == set_index)

    def get_data_set(self, path):
        return self.get_json("locate", path)["data"]["set"]

    def create_file_on_set(self, set_index, prefix):
        """Returns the path, below the root, of a new empty file whose inode and entry are on the set."""
        for index in range(1000):
            path = f"{prefix}{index}"
            open(self.mounts[0] + path, "w").close()
            location = self.get_json("locate", path)
            if location["data"]["set"] == location["entry"]["set"] == set_index:
                return path
            os.unlink(self.mounts[0] + path)
        raise RuntimeError(f"no name with the prefix {prefix} is on set {set_index}")

    def wait_for_rebalance(self, timeout):
        return self.run_mendfs("rebalance", "wait", check=False, timeout=timeout).returncode == 0

    def get_pid(self, name):
        """`name` is server-N or mount-N."""
        return int(open(f"{self.directory}/run/{name}.pid").read().split()[0])

    def remove(self):
        self.run_mendfs("cluster", "down", self.directory, check=False)
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])


@contextlib.contextmanager
def start_cluster(*arguments, executable=None, **keywords):
    cluster = LocalCluster(executable)
    try:
        cluster.start(*arguments, **keywords)
        yield cluster
    finally:
        cluster.remove()


def run_reproduction(reproduce, timeout=285):
    """`reproduce` returns (whether the bug has shown, a summary). Exits with 1 if it has, 0 if not, and 2 if
    the set-up failed.
    """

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
