"""Starts and removes a local cluster, and runs herd_load.cc on it. sys.argv[1] is the mendfs executable."""
import contextlib
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
EXECUTABLE = os.path.abspath(sys.argv[1])
BUILD_DIRECTORY = Path(EXECUTABLE).parent


class Load:
    """One process of herd_load. Its results are set by wait_for_exit."""

    def __init__(self, command):
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.lines = []

    def wait_for_line(self, prefix):
        for line in self.process.stdout:
            print("   ", line.rstrip()[:240], flush=True)
            self.lines.append(line)
            if line.startswith(prefix):
                return line
        raise RuntimeError(
            f"herd_load exited with {self.process.wait()} before a line with the prefix {prefix}"
        )

    def wait_for_exit(self):
        line = self.wait_for_line("TOTAL")
        self.process.wait()
        self.seconds = float(line.split()[1])
        self.unfinished_count = int(re.search(r"unfinished=(\d+)", line)[1])
        self.error_counts = {name: int(count) for name, count in re.findall(r"ERROR (\S+)=(\d+)", line)}
        calls = re.findall(r"(\w+)=(\d+)/([\d.]+)s", line)
        self.call_counts = {name: int(count) for name, count, _ in calls}
        self.max_latencies = {name: float(latency) for name, _, latency in calls}
        return self


class LocalCluster:
    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="overload-")
        self.config = f"{self.directory}/cluster.toml"
        self.loads = []

    def run_mendfs(self, *arguments, check=True, timeout=200, environment=None):
        result = subprocess.run(
            [EXECUTABLE, *map(str, arguments)],
            timeout=timeout,
            capture_output=True,
            text=True,
            env={**os.environ, "MENDFS_CONFIG": self.config, **(environment or {})},
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}:"
                f" {result.stdout[-1000:]} {result.stderr[-1000:]}"
            )
        return result

    def start(self, set_count=1, mount_count=0, environment=None):
        """Turns encryption on, as in production, and polling off, which saves CPU time."""
        self.run_mendfs("cluster", "up", self.directory, "--sets", set_count, "--mounts", 0)
        self.run_mendfs("cluster", "down", self.directory)
        text = re.sub(
            r"(?m)^(encryption|server_polling|mount_polling) = .*\n", "", Path(self.config).read_text()
        )
        Path(self.config).write_text(
            "encryption = true\nserver_polling = false\nmount_polling = false\n" + text
        )
        self.run_mendfs("cluster", "up", self.directory, "--mounts", mount_count, environment=environment)

    def control_server(self, action, *server_indexes):
        for server_index in server_indexes:
            self.run_mendfs("cluster", action, self.directory, server_index)

    def get_server_pid(self, server_index):
        return int(Path(f"{self.directory}/run/server-{server_index}.pid").read_text().split()[0])

    def start_load(self, workload, **options):
        program = f"{self.directory}/herd_load"
        if not os.path.exists(program):
            libraries = BUILD_DIRECTORY / "packaging"
            subprocess.run(
                [
                    "c++",
                    "-std=c++20",
                    "-O1",
                    "-pthread",
                    f"-I{BUILD_DIRECTORY.parent}/include",
                    Path(__file__).with_name("herd_load.cc"),
                    "-o",
                    program,
                    f"-L{libraries}",
                    "-lmendfs",
                    f"-Wl,-rpath,{libraries}",
                ],
                check=True,
            )
        self.loads.append(
            Load([program, self.config, workload, *(f"{name}={value}" for name, value in options.items())])
        )
        return self.loads[-1]

    def run_load(self, workload, **options):
        return self.start_load(workload, **options).wait_for_exit()

    def remove(self):
        for load in self.loads:
            load.process.kill()
            load.process.wait()
        self.run_mendfs("cluster", "down", self.directory, check=False)
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])


@contextlib.contextmanager
def start_cluster(**keywords):
    cluster = LocalCluster()
    try:
        cluster.start(**keywords)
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
    signal.alarm(timeout)
    try:
        # Each session has up to six connections to a set.
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        if hard_limit < 19000:
            raise RuntimeError(f"the hard limit of open files is {hard_limit}, and must be at least 19000")
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        has_shown, summary = reproduce()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print("BUG:" if has_shown else "OK:", summary)
    sys.exit(int(has_shown))
