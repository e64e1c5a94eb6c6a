"""Starts and removes a local cluster for a reproduction script. sys.argv[1] is the mendfs executable."""
import contextlib
import ctypes
import errno
import os
import signal
import subprocess
import sys
import tempfile
import traceback

EXECUTABLE = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
LIBC = ctypes.CDLL(None, use_errno=True)
MIB = 1 << 20
PAGE_BYTES = 4096


def run_mendfs(*arguments, check=True, timeout=90):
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
    def __init__(self, directory, mount_count):
        self.directory = directory
        self.config = f"{directory}/cluster.toml"
        self.mounts = [f"{directory}/mounts/{index}" for index in range(mount_count)]

    def control_server(self, action, server_index):
        run_mendfs("cluster", action, self.directory, server_index)

    def get_pid(self, name):
        with open(f"{self.directory}/run/{name}.pid") as file:
            return int(file.read().split()[0])


@contextlib.contextmanager
def start_cluster(mount_count=1, set_count=1, options=None):
    directory = tempfile.mkdtemp(prefix="cluster-")
    os.chmod(directory, 0o755)
    try:
        run_mendfs(
            "cluster",
            "up",
            directory,
            "--sets",
            set_count,
            "--mounts",
            mount_count,
            *(["-o", options] if options else []),
        )
        yield Cluster(directory, mount_count)
    finally:
        run_mendfs("cluster", "down", directory, check=False)
        subprocess.run(["rm", "-rf", "--one-file-system", directory])


def run_reproduction(find_bug):
    """`find_bug` returns a description of the bug, or None. Exits with 1 for a bug, 0 for none, 2 for an
    exception.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        description = find_bug()
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the bug did not show")
    sys.exit(1 if description else 0)


LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]
MAP_FIXED = 0x10
MADV_POPULATE_READ = 22


def map_file(descriptor, length, protection, flags, address=None):
    result = LIBC.mmap(address, length, protection, flags, descriptor, 0)
    if result == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return result


def load_bytes(address, length):
    """Copies from a mapping without holding the interpreter lock, so a page fault blocks only this thread."""
    buffer = ctypes.create_string_buffer(length)
    LIBC.memcpy(buffer, ctypes.c_void_p(address), length)
    return buffer.raw


def list_resident_pages(address, page_count):
    flags = ctypes.create_string_buffer(page_count)
    if LIBC.mincore(ctypes.c_void_p(address), ctypes.c_size_t(page_count * PAGE_BYTES), flags) != 0:
        raise OSError(ctypes.get_errno(), "mincore failed")
    return [index for index, flag in enumerate(flags.raw) if flag & 1]


@contextlib.contextmanager
def start_mount(cluster, name, options):
    """Adds a mount with its own options, and yields its path."""
    path = f"{cluster.directory}/{name}"
    os.mkdir(path)
    run_mendfs("mount", "--config", cluster.config, "-o", options, path)
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path], timeout=60)
