"""Jobs follow docs/using.md: after an EIO they publish the frame again, under the same temporary name.

The earlier rename then takes effect while the job rewrites that file, so readers see a truncated frame.
All three servers restart, the last one 1.5 s later. With --control, the second attempt has a new name.
"""
import concurrent.futures
import errno
import os
import signal
import threading
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

JOB_COUNT = 32
ROUND_COUNT = 4
FRAME = b"x" * 8192


def write_frame(path, render_finished=None):
    with open(path, "wb", buffering=0) as file:
        file.write(FRAME[:4096])
        if render_finished:
            render_finished.wait(60)
        file.write(FRAME[4096:])


def publish_frame(path, barrier, first_published, render_finished):
    """Returns True if the first rename has given EIO."""
    temporary = f"{path}.tmp.node.1234"
    write_frame(temporary)
    barrier.wait(60)
    try:
        os.rename(temporary, path)
        first_published.set()
        return False
    except OSError as error:
        if error.errno != errno.EIO:
            return False
    temporary += ".2" if IS_CONTROL else ""
    while not render_finished.is_set():
        try:
            write_frame(temporary, render_finished)
            os.rename(temporary, path)
        except OSError:
            time.sleep(0.01)
    return True


def read_server_pid(cluster, index):
    with open(f"{cluster.directory}/run/server-{index}.pid") as file:
        return int(file.read().split()[0])


def read_size(path):
    with open(path, "rb") as file:
        return len(file.read())


def find_bug():
    with start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(JOB_COUNT) as pool:
        mount, observer = cluster.add_mount("jobs"), cluster.add_mount("observer")
        names = [f"shot{index}/frame.exr" for index in range(JOB_COUNT)]
        for name in names:
            os.mkdir(os.path.dirname(f"{mount}/{name}"))
            write_frame(f"{mount}/{name}")
        for index in range(ROUND_COUNT):
            pids = [read_server_pid(cluster, server_index) for server_index in range(3)]
            barrier = threading.Barrier(JOB_COUNT)
            first_published, render_finished = threading.Event(), threading.Event()
            jobs = [
                pool.submit(publish_frame, f"{mount}/{name}", barrier, first_published, render_finished)
                for name in names
            ]
            try:
                first_published.wait(60)
                for pid in pids[:2]:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(9)
                cluster.control_servers("kill", 2)
                cluster.control_servers("start", 0, 1)
                time.sleep(1.5)
                cluster.control_servers("start", 2)
                time.sleep(5)
                sizes = {name: read_size(f"{observer}/{name}") for name in names}
            finally:
                render_finished.set()
            print(f"round {index}: {sum(job.result(60) for job in jobs)} renames gave EIO")
            torn = {name: size for name, size in sizes.items() if size != len(FRAME)}
            if torn:
                return f"another mount read these sizes instead of {len(FRAME)}: {torn}"
    return None


run_reproduction(find_bug)
