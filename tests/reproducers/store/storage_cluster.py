"""One replica set of real processes, optionally on loop devices. The mendfs executable is sys.argv[1]."""
import errno
import fcntl
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

START_TIME = time.monotonic()
IS_CONTROL = "--control" in sys.argv
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
MIB = 1 << 20


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def run_main(main):
    """main() returns (has_bug, verdict). Exits with 1 on the bug, 0 without it and 2 on a set-up failure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, verdict = main()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + verdict)
    sys.exit(1 if has_bug else 0)


class Cluster:
    def __init__(self, mount_count=1, file_system=None, disk_mib=1024, mount_options=None, **store_options):
        self.binary = os.path.abspath(sys.argv[1])
        self.directory = tempfile.mkdtemp(prefix="storage-", dir=os.environ.get("CLUSTER_PARENT"))
        self.config = f"{self.directory}/cluster.toml"
        self.file_system, self.disk_mib = file_system, disk_mib
        self.mount_options, self.store_options = mount_options, store_options
        self.mounts = [f"{self.directory}/mount{index}" for index in range(mount_count)]
        self.servers, self.mount_processes = {}, {}

    def __enter__(self):
        try:
            host = "127." + ".".join(str(random.randrange(2, 250)) for _ in range(3))
            self.run(
                "format",
                "cluster",
                self.directory,
                *(f"{host}:{21000 + i}=d{i}" for i in range(3)),
                check=True,
            )
            text = open(self.config).read()
            for name, value in self.store_options.items():
                text, count = re.subn(rf"{name} = \d+", f"{name} = {value}", text)
                assert count == 1, f"cluster.toml has no key {name}"
            open(self.config, "w").write(text)
            for server in range(3):
                os.mkdir(self.get_directory(server))
                if self.file_system:
                    self.format_disk(server)
                self.run_admin(
                    "format",
                    "server",
                    "--index",
                    server,
                    "--directory",
                    self.get_directory(server),
                    check=True,
                )
                self.start_server(server)
            self.wait_until_voting(0, 1, 2)
            for index in range(len(self.mounts)):
                self.start_mount(index)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info):
        for process in [*self.mount_processes.values(), *self.servers.values()]:
            process.kill()
        for process in [*self.mount_processes.values(), *self.servers.values()]:
            process.wait()
        for path in self.mounts + ([self.get_directory(i) for i in range(3)] if self.file_system else []):
            subprocess.run(["umount", "--lazy", path], capture_output=True)
        if os.environ.get("LOG_DIRECTORY"):
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", os.environ["LOG_DIRECTORY"])
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])

    def run(self, *arguments, timeout=300, check=False):
        result = subprocess.run(
            [self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-500:]}")
        return result

    def run_admin(self, *arguments, **keywords):
        return self.run(*arguments, "--config", self.config, **keywords)

    def get_directory(self, server):
        return f"{self.directory}/server{server}"

    def get_store_path(self, server, name=""):
        return f"{self.get_directory(server)}/mendfs-store/{name}"

    def read_log(self, server):
        return open(f"{self.directory}/server{server}.log").read()

    def format_disk(self, server):
        image = f"{self.directory}/disk{server}.img"
        size_mib = self.disk_mib[server] if isinstance(self.disk_mib, list) else self.disk_mib
        with open(image, "wb") as file:
            file.truncate(size_mib * MIB)
        options = ["-m", "0"] if self.file_system == "ext4" else []
        subprocess.run([f"mkfs.{self.file_system}", "-q", *options, image], check=True, capture_output=True)
        self.mount_disk(server)

    def mount_disk(self, server):
        subprocess.run(
            [
                "mount",
                "-o",
                "loop,nouuid" if self.file_system == "xfs" else "loop",
                f"{self.directory}/disk{server}.img",
                self.get_directory(server),
            ],
            check=True,
        )

    def unmount_disk(self, server):
        is_unmounted = wait_until(
            lambda: subprocess.run(["umount", self.get_directory(server)], capture_output=True).returncode
            == 0,
            10,
        )
        assert is_unmounted, f"the file system of server {server} stayed busy for 10 s"

    def shut_down_disk(self, server):
        """Discards the dirty pages and the uncommitted journal of the server's file system."""
        descriptor = os.open(self.get_directory(server), os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def wipe_disk(self, server):
        for name in ("mendfs-store", "mendfs-set-aside"):
            shutil.rmtree(f"{self.get_directory(server)}/{name}", ignore_errors=True)

    def start_server(self, server, environment=None, prefix=()):
        with open(f"{self.directory}/server{server}.log", "a") as output:
            self.servers[server] = subprocess.Popen(
                [
                    *prefix,
                    self.binary,
                    "server",
                    "--config",
                    self.config,
                    "--index",
                    str(server),
                    "--directory",
                    self.get_directory(server),
                ],
                stdout=output,
                stderr=output,
                env={**os.environ, **(environment or {})},
            )

    def stop_server(self, server, signal_number=signal.SIGKILL):
        self.servers[server].send_signal(signal_number)
        return self.servers[server].wait(60)

    def start_mount(self, index):
        os.makedirs(self.mounts[index], exist_ok=True)
        options = ["-o", self.mount_options] if self.mount_options else []
        with open(f"{self.directory}/mount{index}.log", "a") as output:
            self.mount_processes[index] = subprocess.Popen(
                [self.binary, "mount", "--config", self.config, "--foreground", self.mounts[index], *options],
                stdout=output,
                stderr=output,
            )
        assert wait_until(
            lambda: os.path.ismount(self.mounts[index]), 30
        ), f"mount {index} did not start within 30 s"

    def get_status(self):
        return json.loads(self.run_admin("status", "--json").stdout)

    def get_states(self):
        return [server["state"] for server in self.get_status()["servers"]]

    def wait_until_voting(self, *servers, timeout=90):
        def are_voting():
            states = self.get_states()
            return all(states[server] == "voting" for server in servers)

        if not wait_until(are_voting, timeout):
            raise TimeoutError(f"servers {servers} do not vote after {timeout} s: {self.get_states()}")

    def wait_for_heal(self, timeout=90):
        return self.run_admin("heal", "wait", "--timeout", timeout, timeout=timeout + 30).returncode == 0

    def get_used_mib(self, server, name=""):
        output = subprocess.run(
            ["du", "-sm", f"{self.get_directory(server)}/{name}"], capture_output=True, text=True
        ).stdout
        return int(output.split()[0]) if output else 0


def write_files(directory, file_count, file_bytes, thread_count=4):
    os.makedirs(directory, exist_ok=True)
    data = os.urandom(file_bytes)

    def write_file(index):
        with open(f"{directory}/{index}", "wb", buffering=0) as file:
            assert file.write(data) == file_bytes

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(write_file, range(file_count)))


class Publisher(threading.Thread):
    """Writes a frame of 4 KiB every `interval` seconds under a temporary name, renames it, and records each
    error.
    """

    def __init__(self, directory, interval=0.02):
        super().__init__(daemon=True)
        os.makedirs(directory, exist_ok=True)
        self.directory, self.interval, self.stop_event = directory, interval, threading.Event()
        self.success_count, self.errors = 0, []

    def run(self):
        while not self.stop_event.wait(self.interval):
            path = f"{self.directory}/frame{self.success_count + len(self.errors)}"
            try:
                with open(path + ".tmp", "wb", buffering=0) as file:
                    file.write(b"x" * 4096)
                os.rename(path + ".tmp", path)
                self.success_count += 1
            except OSError as error:
                self.errors.append((time.monotonic(), errno.errorcode[error.errno]))

    def stop(self):
        self.stop_event.set()
        self.join(60)

    def describe_errors(self):
        total_count = self.success_count + len(self.errors)
        if not self.errors:
            return f"0 of {total_count} publishes failed"
        names, duration = sorted({name for _, name in self.errors}), self.errors[-1][0] - self.errors[0][0]
        return (
            f"{len(self.errors)} of {total_count} publishes failed with {'/'.join(names)} within"
            f" {duration:.1f} s"
        )
