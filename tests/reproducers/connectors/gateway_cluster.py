"""A local cluster and the shipped gateway configurations, in private mount and network namespaces.

The first argument of the script is the mendfs executable. The configurations are used unchanged, so the
gateway's mount is at /mnt/frames, on a private tmpfs. Needs root, and the Debian packages samba,
python3-smbc, nfs-ganesha, nfs-ganesha-vfs, libnfs13 and acl.
"""
import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

EXECUTABLE = os.path.abspath(sys.argv[1])
CHECKOUT = Path(EXECUTABLE).parents[1]
EXAMPLE_DIRECTORY = CHECKOUT / "examples/workstations"
IS_CONTROL = "--control" in sys.argv
GATEWAY_MOUNT = "/mnt/frames"
SAMBA_MOUNT_OPTIONS = "outage_timeout=86400"  # As in docs/workstations.md.
SAMBA_USER, SAMBA_PASSWORD = "daemon", "password"
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, CLONE_NEWNET, MNT_DETACH = 0x20000, 0x40000000, 2
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # Runs the cleanup after a timeout.


def run_command(*arguments, timeout=120, **keywords):
    if "--verbose" in sys.argv:
        print(f"{time.monotonic():.0f} s:", *arguments, flush=True)
    result = subprocess.run(
        list(map(str, arguments)), timeout=timeout, capture_output=True, text=True, **keywords
    )
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def wait_until(predicate, description, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout of {timeout_seconds} s: {description}")
        time.sleep(0.05)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def enter_namespaces():
    if LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare failed")
    run_command("mount", "--make-rprivate", "/")
    run_command("ip", "link", "set", "lo", "up")
    # Copies of other FUSE mounts would keep their connections alive, and Ganesha would stat them.
    for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
        source, mount_point, file_system_type = line.split()[:3]
        if file_system_type.startswith("fuse.") or source.startswith("/dev/loop"):
            LIBC.umount2(mount_point.encode(), MNT_DETACH)
    for path in ("/mnt", "/run", "/var/lib/samba", "/var/log", "/var/cache/samba", "/var/lib/nfs"):
        if os.path.isdir(path):
            run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path)
    for path in (
        GATEWAY_MOUNT,
        "/run/samba",
        "/run/ganesha",
        "/var/log/samba",
        "/var/lib/samba/private",
        "/var/lib/nfs/ganesha",
    ):
        os.makedirs(path, exist_ok=True)


def stop_process(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGTERM)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(8)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


class Cluster:
    def __init__(self, directory, mount_count):
        self.directory, self.config = directory, f"{directory}/cluster.toml"
        self.mounts = [f"{directory}/mounts/{index}" for index in range(mount_count)]
        self.gateway_mount_process = None
        self.processes = []

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/logs/{name}.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, arguments)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.processes.append(process)
        return process

    def start_gateway_mount(self, options="rw"):
        self.gateway_mount_process = self.start_process(
            "gateway-mount",
            EXECUTABLE,
            "mount",
            "--foreground",
            "--config",
            self.config,
            "-o",
            options,
            GATEWAY_MOUNT,
        )
        wait_until(lambda: os.path.ismount(GATEWAY_MOUNT), "the gateway's mount starts")

    def start_samba(self, config=EXAMPLE_DIRECTORY / "smb.conf"):
        run_command("smbpasswd", "-c", config, "-s", "-a", SAMBA_USER, input=f"{SAMBA_PASSWORD}\n" * 2)
        process = self.start_process("samba", "smbd", "--foreground", "--no-process-group", "-s", config)
        wait_until(lambda: is_listening(445), "smbd listens")
        return process

    def start_ganesha(self, config=Path(__file__).with_name("ganesha.conf")):
        # The grace period only delays the first open by 90 s.
        copy = Path(self.directory, "ganesha.conf")
        copy.write_text(Path(config).read_text().replace("NFSV4 {", "NFSV4 {\n    Graceless = true;"))
        process = self.start_process("ganesha", "ganesha.nfsd", "-F", "-f", copy, "-L", "STDERR")
        wait_until(lambda: is_listening(2049), "ganesha.nfsd listens")
        return process


@contextlib.contextmanager
def start_cluster(set_count=2, mount_count=1):
    enter_namespaces()
    directory = tempfile.mkdtemp(prefix="gateway-cluster-")
    os.chmod(directory, 0o755)
    cluster = Cluster(directory, mount_count)
    try:
        run_command(EXECUTABLE, "cluster", "up", directory, "--sets", set_count, "--mounts", mount_count)
        yield cluster
    finally:
        for process in reversed(cluster.processes):
            stop_process(process)
        subprocess.run([EXECUTABLE, "cluster", "down", directory], capture_output=True, timeout=120)
        subprocess.run(["rm", "-rf", "--one-file-system", directory])


def connect_smb():
    """Returns a libsmbclient context, whose URLs begin with smb://127.0.0.1/frames."""
    import smbc

    context = smbc.Context(auth_fn=lambda *_: ("WORKGROUP", SAMBA_USER, SAMBA_PASSWORD))
    context.optionNoAutoAnonymousLogin = True
    context.timeout = 60_000
    return context


class NfsDirectoryEntry(ctypes.Structure):
    _fields_ = [("next", ctypes.c_void_p), ("name", ctypes.c_char_p), ("inode", ctypes.c_uint64)]


class NfsClient:
    """An NFSv4 client of the export /frames, by libnfs 4."""

    def __init__(self, user_id=1, group_id=1):
        self.library = ctypes.CDLL("libnfs.so.13")
        self.library.nfs_init_context.restype = ctypes.c_void_p
        self.library.nfs_get_error.restype = ctypes.c_char_p
        self.library.nfs_readdir.restype = ctypes.POINTER(NfsDirectoryEntry)
        self.context = ctypes.c_void_p(self.library.nfs_init_context())
        self.library.nfs_set_version(self.context, 4)
        self.library.nfs4_set_client_name(self.context, os.urandom(8).hex().encode())
        self.library.nfs_set_uid(self.context, user_id)
        self.library.nfs_set_gid(self.context, group_id)
        self.library.nfs_set_dircache(self.context, 0)
        self.call("mount", "127.0.0.1", "/frames")

    def call(self, name, *arguments):
        arguments = [argument.encode() if isinstance(argument, str) else argument for argument in arguments]
        result = getattr(self.library, f"nfs_{name}")(self.context, *arguments)
        if result < 0:
            raise OSError(-result, (self.library.nfs_get_error(self.context) or b"").decode(errors="replace"))
        return result

    def open_file(self, path, flags=os.O_RDONLY):
        handle = ctypes.c_void_p()
        self.call("open", path, flags, ctypes.byref(handle))
        return handle

    def read_range(self, handle, offset, length):
        buffer = ctypes.create_string_buffer(length)
        byte_count = self.call("pread", handle, ctypes.c_uint64(offset), ctypes.c_uint64(length), buffer)
        return buffer.raw[:byte_count]

    def write_range(self, handle, offset, content):
        return self.call("pwrite", handle, ctypes.c_uint64(offset), ctypes.c_uint64(len(content)), content)

    def read_file(self, path, length=65536):
        handle = self.open_file(path)
        try:
            return self.read_range(handle, 0, length)
        finally:
            self.call("close", handle)

    def list_names(self, path):
        handle = ctypes.c_void_p()
        self.call("opendir", path, ctypes.byref(handle))
        names = []
        while entry := self.library.nfs_readdir(self.context, handle):
            names.append(entry.contents.name.decode())
        self.library.nfs_closedir(self.context, handle)
        return names


def publish_file(path, content):
    temporary_path = f"{path}.{os.getpid()}.tmp"
    with open(temporary_path, "wb") as file:
        file.write(content)
    os.rename(temporary_path, path)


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
