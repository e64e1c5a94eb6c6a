"""A write above 1 MiB hides the EIO of a later part, so an appender stores that part twice without an error.

The job appends with the usual loop over short writes, and repeats a call only after EROFS or EINTR, which
apply nothing. By default its mount has outage_timeout, and it gets one caught signal, like a SIGCHLD, in the
outage. With --default-options there is neither. With --control the job writes 1 MiB at a time, and gets EIO.
"""
import errno
import multiprocessing
import os
import signal
import sys
import time

from local_cluster import IS_CONTROL, MIB, get_errno_name, run_reproduction, start_cluster

HAS_DEFAULT_OPTIONS = "--default-options" in sys.argv
BLOCK_COUNT = 128
ROUND_COUNT = 3


def append_blocks(path, queue):
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.siginterrupt(signal.SIGUSR1, False)
    remaining = memoryview(b"".join(bytes([index]) * MIB for index in range(BLOCK_COUNT)))
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    results = []
    while remaining and "EIO" not in results:
        try:
            results.append(os.write(descriptor, remaining[:MIB] if IS_CONTROL else remaining))
            remaining = remaining[results[-1]:]
        except OSError as error:
            if error.errno not in (errno.EROFS, errno.EIO):
                raise
            results.append(get_errno_name(error))
            time.sleep(1)
    if not remaining:
        os.fsync(descriptor)
    os.close(descriptor)
    queue.put(results)


def find_bug():
    with start_cluster() as cluster:
        mount = cluster.add_mount("job", None if HAS_DEFAULT_OPTIONS else "outage_timeout=900")
        observer = cluster.add_mount("observer")
        for index in range(ROUND_COUNT):
            name, queue = f"stream{index}", multiprocessing.Queue()
            open(f"{observer}/{name}", "x").close()
            job = multiprocessing.Process(target=append_blocks, args=(f"{mount}/{name}", queue), daemon=True)
            job.start()
            while os.stat(f"{observer}/{name}").st_size < 2 * MIB:
                time.sleep(0.005)
            cluster.control_servers("pause", 0, 1)
            time.sleep(4)
            if not HAS_DEFAULT_OPTIONS:
                os.kill(job.pid, signal.SIGUSR1)
            time.sleep(6)
            cluster.control_servers("resume", 0, 1)
            results = queue.get(timeout=200)
            with open(f"{observer}/{name}", "rb") as file:
                blocks = list(file.read()[::MIB])
            if "EIO" not in results and blocks != list(range(BLOCK_COUNT)):
                repeated = sorted({block for block in blocks if blocks.count(block) > 1})
                return (
                    f"write returned {results}, fsync and close succeeded, and the file has "
                    f"{len(blocks)} MiB instead of {BLOCK_COUNT}, with the blocks {repeated} twice"
                )
            print(f"round {index}: the last result was {results[-1]}")
    return None


run_reproduction(find_bug)
