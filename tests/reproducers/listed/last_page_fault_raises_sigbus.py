"""A load from a page that is always inside the file raises SIGBUS while another mount truncates the file.

The file has 5,000 to 6,000 bytes, and the readers load byte 4,096. The control replaces the truncation by an
overwrite. FEATURES selects how the file grows again: `local_growth` (the default, a writer on the readers'
mount), `remote_growth,local_write,lock,fstat`, or `remote_growth,stall` (the readers' mount stalls for a
lease).
"""
import fcntl
import mmap
import os
import select
import signal
import time
from contextlib import ExitStack

from process_cluster import IS_CONTROL, Child, Cluster, log, run_script, write_file

FEATURES = os.environ.get("FEATURES", "local_growth").split(",")
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 60))
READER_COUNT = int(os.environ.get("READER_COUNT", 3))


def load_last_page(path):
    descriptor = os.open(path, os.O_RDONLY)
    if "lock" in FEATURES:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    mapping = mmap.mmap(descriptor, 5000, prot=mmap.PROT_READ)
    while mapping[4096] == ord("a"):
        if "fstat" in FEATURES:
            os.fstat(descriptor)
        time.sleep(0.0003)
    yield "wrong byte"


def write_repeatedly(path, offset):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"a" * 1000, offset)
        time.sleep(0.001)
    yield


def reproduce():
    with Cluster() as cluster, ExitStack() as stack:
        path, other_path = (f"{cluster.mount(name)}/file" for name in ("a", "b"))
        write_file(other_path, b"a" * 6000)
        readers = [stack.enter_context(Child(load_last_page(path))) for _ in range(READER_COUNT)]
        writers = [
            stack.enter_context(Child(write_repeatedly(*arguments)))
            for feature, arguments in {
                "local_growth": (path, 5000),
                "local_write": (path, 0),
                "remote_growth": (other_path, 5000),
            }.items()
            if feature in FEATURES
        ]
        for child in readers + writers:
            child.start_step()
        descriptor = os.open(other_path, os.O_WRONLY)
        deadline, round_count, ended = time.monotonic() + DURATION_SECONDS, 0, []
        while not ended and time.monotonic() < deadline:
            os.pwrite(descriptor, b"a", 5000) if IS_CONTROL else os.ftruncate(descriptor, 5000)
            round_count += 1
            if "stall" in FEATURES and round_count % 3 == 0:
                time.sleep(round_count % 7 * 0.0003)
                cluster.mounts["a"].send_signal(signal.SIGSTOP)
                os.pwrite(descriptor, b"a" * 1000, 5000)
                cluster.mounts["a"].send_signal(signal.SIGCONT)
            ended = select.select([reader.replies for reader in readers], [], [], round_count % 10 * 0.002)[0]
        os.close(descriptor)
        results = [reader.finish_step() for reader in readers if reader.replies in ended]
        log(f"{round_count} rounds:", results, cluster.read_log("a", 3))
        return results and f"{results[0]} after {round_count} truncations"


run_script(reproduce)
