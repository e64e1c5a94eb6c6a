"""A cluster with one process for each server, on loopback addresses, with reboots and power cuts.

sys.argv[1] is the mendfs executable. CLUSTER_PARENT selects the parent of the temporary directory, and the
logs are copied to LOG_DIRECTORY if that is set.
"""
import contextlib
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
import time
import traceback

EXECUTABLE = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
MIB = 1 << 20
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Runs the cleanup after a timeout.


class SetupError(Exception):
    pass


def log(*values, **keywords):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True, **keywords)


def wait_until(predicate, timeout, description=None, interval=0.2):
    """Returns whether predicate() became true. With a description, a timeout is a SetupError."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"timeout of {timeout} s: {description}")
            return False
        time.sleep(interval)
    return True


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def run_script(reproduce):
    """reproduce() returns a description of the bug, or None."""
    try:
        description = reproduce()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the bug did not show")
    sys.exit(1 if description else 0)


class Cluster:
    """With disk_mib, each server has its own ext4 file system. `settings` replace values of cluster.toml."""

    def __init__(self, set_count=1, spare_count=0, disk_mib=None, **settings):
        self.member_count, self.server_count = 3 * set_count, 3 * set_count + spare_count
        self.disk_mib, self.settings = disk_mib, settings
        if not disk_mib:
            settings.setdefault("capacity_bytes", 1 << 30)
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=os.environ.get("CLUSTER_PARENT"))
        self.config = f"{self.directory}/conf/cluster.toml"
        self.host = f"127.{random.SystemRandom().randint(1, 250)}.{random.SystemRandom().randint(1, 250)}.9"
        self.processes, self.mounts, self.commands, self.environments = {}, {}, [], {}

    def __enter__(self):
        try:
            members = [f"{self.host}:{7000 + index}=rack{index}" for index in range(self.member_count)]
            spares = [
                f"--spare={self.host}:{7000 + index}=rack{index}"
                for index in range(self.member_count, self.server_count)
            ]
            self.run(
                "format", "cluster", f"{self.directory}/conf", *members, *spares, config=False, check=True
            )
            for name, value in self.settings.items():
                self.change_setting(name, value)
            for index in range(self.server_count):
                os.makedirs(self.get_directory(index))
                self.prepare_disk(index)
                if index < self.member_count:
                    self.run_offline("format", "server", index=index, check=True)
            self.start(*range(self.server_count))
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info):
        for process in [*self.commands, *self.mounts.values(), *self.processes.values()]:
            process.kill()
        for process in [*self.commands, *self.mounts.values(), *self.processes.values()]:
            process.wait()
        for name in self.mounts:
            subprocess.run(["umount", "--lazy", f"{self.directory}/{name}"], capture_output=True)
        self.release_disks()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", log_directory)
        self.delete_volatile_watermarks(self.directory)
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])

    def change_setting(self, name, value):
        text = read_file(self.config).decode()
        text, count = re.subn(rf"(?m)^{name} = \w+", f"{name} = {value}", text)
        if count == 0 and name == "trust_disk_flushes":
            text, count = re.subn(r"(?m)^\[store\]", f"[store]\n{name} = {value}", text)
        if count == 0:
            text = f"{name} = {value}\n{text}"
        write_file(self.config, text.encode())

    def get_directory(self, index):
        return f"{self.directory}/servers/{index}"

    def get_image_path(self, index):
        return f"{self.directory}/disk{index}.img"

    def prepare_disk(self, index):
        if not self.disk_mib:
            return
        with open(self.get_image_path(index), "wb") as file:
            file.truncate(self.disk_mib * MIB)
        subprocess.run(
            ["mkfs.ext4", "-q", "-m", "0", self.get_image_path(index)], check=True, capture_output=True
        )
        self.mount_disk(index)

    def mount_disk(self, index):
        # `mount -o loop` would reuse a device, and its superblock, that another mount namespace still holds.
        device = subprocess.check_output(
            ["losetup", "--find", "--show", self.get_image_path(index)], text=True
        ).strip()
        try:
            subprocess.run(["mount", device, self.get_directory(index)], check=True)
        finally:
            subprocess.run(["losetup", "--detach", device], check=True)

    def unmount_disk(self, index):
        wait_until(
            lambda: subprocess.run(["umount", self.get_directory(index)], capture_output=True).returncode
            == 0,
            20,
            f"the file system of server {index} is busy",
        )

    def release_disks(self):
        for index in range(self.server_count if self.disk_mib else 0):
            subprocess.run(["umount", "--lazy", self.get_directory(index)], capture_output=True)

    @staticmethod
    def delete_volatile_watermarks(directory):
        """Does to the stores below `directory` what a reboot does to /dev/shm."""
        for name in os.listdir("/dev/shm"):
            with contextlib.suppress(OSError):
                if os.getxattr(f"/dev/shm/{name}", "user.mendfs.watermark").startswith(
                    f"{directory}/".encode()
                ):
                    os.unlink(f"/dev/shm/{name}")

    def run(self, *arguments, config=None, check=False, timeout=120, input_bytes=b""):
        command = [EXECUTABLE, *map(str, arguments)]
        if config is not False:
            command += ["--config", config or self.config]
        result = subprocess.run(command, capture_output=True, timeout=timeout, input=input_bytes)
        result.text = (result.stdout + result.stderr).decode(errors="replace").strip()
        if check and result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.text[-600:]}")
        return result

    def run_offline(self, *arguments, index, **keywords):
        return self.run(*arguments, "--index", index, "--directory", self.get_directory(index), **keywords)

    def start_command(self, *arguments):
        """Runs a mendfs command in the background, until the cluster is removed."""
        with open(f"{self.directory}/command-{len(self.commands)}.log", "ab") as output:
            self.commands.append(
                subprocess.Popen(
                    [EXECUTABLE, *map(str, arguments), "--config", self.config],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                )
            )
        return self.commands[-1]

    def start(self, *indexes, config=None):
        for index in indexes:
            with open(f"{self.directory}/server-{index}.log", "ab") as output:
                self.processes[index] = subprocess.Popen(
                    [
                        EXECUTABLE,
                        "server",
                        "--config",
                        config or self.config,
                        "--index",
                        str(index),
                        "--directory",
                        self.get_directory(index),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env={**os.environ, **self.environments.get(index, {})},
                )

    def send_signal(self, signal_number, *indexes):
        for index in indexes:
            self.processes[index].send_signal(signal_number)

    def stop(self, *indexes, signal_number=signal.SIGTERM):
        """Returns the exit statuses. The timeout is that of systemd."""
        self.send_signal(signal_number, *indexes)
        self.send_signal(signal.SIGCONT, *indexes)
        statuses = [self.processes[index].wait(90) for index in indexes]
        for index in indexes:
            del self.processes[index]
        return statuses

    def kill(self, *indexes):
        self.stop(*indexes, signal_number=signal.SIGKILL)

    def shut_down_machine(self, *indexes):
        """The first half of a clean reboot: SIGTERM, a sync of the disk, and an empty /dev/shm."""
        statuses = self.stop(*indexes)
        for index in indexes:
            if self.disk_mib:
                subprocess.run(["sync", "--file-system", self.get_directory(index)], check=True)
            self.delete_volatile_watermarks(self.get_directory(index))
        return statuses

    def cut_power(self, *indexes):
        """With disk_mib, it also discards the dirty pages and the uncommitted journal of the file systems."""
        running_indexes = [index for index in indexes if index in self.processes]
        self.send_signal(signal.SIGSTOP, *running_indexes)
        for index in indexes if self.disk_mib else ():
            descriptor = os.open(self.get_directory(index), os.O_RDONLY)
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
            os.close(descriptor)
        self.kill(*running_indexes)
        for index in indexes:
            self.delete_volatile_watermarks(self.get_directory(index))
            if self.disk_mib:
                self.unmount_disk(index)
                self.mount_disk(index)

    def replace_disk(self, index):
        if self.disk_mib:
            self.unmount_disk(index)
            os.unlink(self.get_image_path(index))
            self.prepare_disk(index)
        else:
            shutil.rmtree(self.get_directory(index))
            os.mkdir(self.get_directory(index))

    def read_log(self, name, line_count=8):
        return "\n".join(
            read_file(f"{self.directory}/{name}.log").decode(errors="replace").splitlines()[-line_count:]
        )

    def get_status(self):
        return json.loads(self.run("status", "--json").stdout or "{}")

    def get_states(self):
        """By server index."""
        status = self.get_status()
        return {
            server["index"]: server["state"]
            for server in status.get("servers", []) + status.get("spares", [])
        }

    def wait_until_voting(self, *indexes, timeout=60):
        def are_voting():
            states = self.get_states()
            return all(states.get(index) == "voting" for index in indexes)

        wait_until(are_voting, timeout, f"servers {indexes} do not vote")

    def wait_until_healthy(self, timeout=90):
        wait_until(lambda: self.run("status").returncode == 0, timeout, "status is not healthy")

    def wait_for_heal(self, timeout=90):
        self.run("heal", "wait", "--timeout", timeout, check=True, timeout=timeout + 30)

    def put(self, path, content, check=True, **keywords):
        return self.run("put", "-", path, input_bytes=content, check=check, **keywords)

    def get(self, path, **keywords):
        """Returns the content, or the error message as a string."""
        result = self.run("get", path, "-", **keywords)
        return result.stdout if result.returncode == 0 else result.stderr.decode().strip()

    def mount(self, name="mount", options=None):
        path = f"{self.directory}/{name}"
        os.makedirs(path, exist_ok=True)
        with open(f"{self.directory}/{name}.log", "ab") as output:
            self.mounts[name] = subprocess.Popen(
                [
                    EXECUTABLE,
                    "mount",
                    "--foreground",
                    "--config",
                    self.config,
                    path,
                    *(["-o", options] if options else []),
                ],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **self.environments.get(name, {})},
            )
        wait_until(lambda: os.path.ismount(path), 60, f"{name} is not mounted")
        return path
