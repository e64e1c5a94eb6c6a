"""Runs a cluster as docs/operations.md describes it: one process for each server, on loopback addresses.

sys.argv[1] is the mendfs executable. CLUSTER_PARENT selects the parent of the temporary directory, and the
logs are copied to LOG_DIRECTORY if that is set.
"""
import contextlib
import errno
import json
import os
import random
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
START_TIME = time.monotonic()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Runs the cleanup after a timeout.


class SetupError(Exception):
    pass


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout, description=None):
    """Returns whether predicate() became true. With a description, a timeout is a SetupError."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"timeout of {timeout} s: {description}")
            return False
        time.sleep(0.2)
    return True


def get_errno_name(function):
    """Calls `function`, and returns the name of its errno, or None after a success."""
    try:
        function()
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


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


class Child:
    """Runs the generator `steps` in a child process. Each run_step() advances it to its next yield."""

    def __init__(self, steps):
        request_reader, self.request_writer = os.pipe()
        reply_reader, reply_writer = os.pipe()
        self.pid, self.status = os.fork(), None
        if self.pid == 0:
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                import resource

                resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
                while os.read(request_reader, 1):
                    os.write(reply_writer, json.dumps(next(steps)).encode() + b"\n")
            except Exception:
                traceback.print_exc()
            finally:
                os._exit(3)
        os.close(request_reader)
        os.close(reply_writer)
        self.replies = os.fdopen(reply_reader)

    def start_step(self):
        os.write(self.request_writer, b"+")

    def finish_step(self):
        """Returns the yielded value, or the name of the signal that has ended the child."""
        if line := self.replies.readline():
            return json.loads(line)
        self.status = os.waitpid(self.pid, 0)[1]
        if not os.WIFSIGNALED(self.status):
            raise SetupError(f"child {self.pid} has ended with status {self.status}")
        return signal.Signals(os.WTERMSIG(self.status)).name

    def run_step(self):
        self.start_step()
        return self.finish_step()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        if self.status is None:
            os.kill(self.pid, signal.SIGKILL)
            wait_until(lambda: os.waitpid(self.pid, os.WNOHANG)[0], 20)
        os.close(self.request_writer)
        self.replies.close()


class Cluster:
    def __init__(self, set_count=1, spare_count=0, replace_after=None):
        self.member_count, self.server_count = 3 * set_count, 3 * set_count + spare_count
        self.replace_after = replace_after
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=os.environ.get("CLUSTER_PARENT"))
        os.chmod(self.directory, 0o755)
        self.config = f"{self.directory}/conf/cluster.toml"
        self.host = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}.{random.randint(2, 250)}"
        self.processes, self.mounts = {}, {}

    def __enter__(self):
        try:
            members = [f"{self.host}:{7000 + index}=rack{index % 3}" for index in range(self.member_count)]
            spares = [
                f"--spare={self.host}:{7000 + index}=rack{index}"
                for index in range(self.member_count, self.server_count)
            ]
            self.run(
                "format", "cluster", f"{self.directory}/conf", *members, *spares, config=False, check=True
            )
            self.edit_config(r"capacity_bytes = \d+", f"capacity_bytes = {1 << 30}")
            if self.replace_after:
                self.edit_config(
                    r"replace_after_seconds = \d+", f"replace_after_seconds = {self.replace_after}"
                )
            for index in range(self.member_count):
                self.run_offline("format", "server", index=index, check=True)
            self.start(*range(self.server_count))
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info):
        self.send_signal(signal.SIGCONT, *self.processes)
        for name in list(self.mounts):
            self.unmount(name)
        self.kill(*list(self.processes))
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", log_directory)
        self.delete_volatile_watermarks(self.directory)
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])

    @staticmethod
    def delete_volatile_watermarks(directory):
        """Does to the stores below `directory` what a reboot does to /dev/shm."""
        for name in os.listdir("/dev/shm"):
            with contextlib.suppress(OSError):
                if os.getxattr(f"/dev/shm/{name}", "user.mendfs.watermark").startswith(
                    f"{directory}/".encode()
                ):
                    os.unlink(f"/dev/shm/{name}")

    def edit_config(self, pattern, replacement):
        write_file(self.config, re.sub(pattern, replacement, read_file(self.config).decode()).encode())

    def get_directory(self, index):
        return f"{self.directory}/servers/{index}"

    def run(self, *arguments, config=None, check=False, timeout=120, input_bytes=b"", executable=EXECUTABLE):
        command = [executable, *map(str, arguments)]
        if config is not False:
            command += ["--config", config or self.config]
        result = subprocess.run(command, capture_output=True, timeout=timeout, input=input_bytes)
        result.text = (result.stdout + result.stderr).decode(errors="replace").strip()
        if check and result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.text[-600:]}")
        return result

    def run_offline(self, *arguments, index, **keywords):
        return self.run(*arguments, "--index", index, "--directory", self.get_directory(index), **keywords)

    def start(self, *indexes, config=None, executable=EXECUTABLE):
        for index in indexes:
            with open(f"{self.directory}/server-{index}.log", "ab") as output:
                self.processes[index] = subprocess.Popen(
                    [
                        executable,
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
                )

    def send_signal(self, signal_number, *indexes):
        for index in indexes:
            self.processes[index].send_signal(signal_number)

    def stop(self, *indexes, signal_number=signal.SIGTERM):
        self.send_signal(signal_number, *indexes)
        for index in indexes:
            self.processes.pop(index).wait(60)

    def kill(self, *indexes):
        self.stop(*indexes, signal_number=signal.SIGKILL)

    def wipe(self, index):
        shutil.rmtree(self.get_directory(index))

    def read_log(self, name, line_count=8):
        return "\n".join(
            read_file(f"{self.directory}/{name}.log").decode(errors="replace").splitlines()[-line_count:]
        )

    def get_states(self):
        result = self.run("status", "--json")
        return [server["state"] for server in json.loads(result.stdout)["servers"]] if result.stdout else []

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

    def locate(self, path):
        return json.loads(self.run("locate", "--json", path, check=True).stdout)

    def mount(self, name="mount", options=None, command_prefix=()):
        path = f"{self.directory}/{name}"
        os.makedirs(path, exist_ok=True)
        with open(f"{self.directory}/{name}.log", "ab") as output:
            self.mounts[name] = subprocess.Popen(
                [
                    *command_prefix,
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
            )
        wait_until(lambda: os.path.ismount(path), 60, f"{name} is not mounted")
        return path

    def unmount(self, name):
        process = self.mounts.pop(name)
        process.send_signal(signal.SIGCONT)
        subprocess.run(["umount", "--lazy", f"{self.directory}/{name}"], capture_output=True, timeout=30)
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
