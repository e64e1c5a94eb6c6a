"""open() by name succeeds on a mount that was paused during the call, and the servers then delete the open
file.

The reader's mount cannot reach server 2. It is stopped during the lookups of its open() calls, another mount
replaces those frames, and it resumes about 10 s later, when the servers begin to delete them. An open may
then return the new frame, or the old one, which must stay readable. --control resumes the mount after 3 s.
"""
import collections
import concurrent.futures
import errno
import os
import re
import signal
import subprocess
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

FILE_COUNT = 300
ROUND_COUNT = 3 if IS_CONTROL else 8


def publish_frame(path, content):
    with open(path + ".new", "wb") as file:
        file.write(content)
    os.rename(path + ".new", path)


def is_deleted(path_descriptor):
    try:
        os.stat(f"/proc/self/fd/{path_descriptor}")
        return False
    except OSError as error:
        return error.errno in (errno.ESTALE, errno.ENOENT)


def read_and_close(descriptor):
    try:
        return os.pread(descriptor, 100, 0).decode()
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        os.close(descriptor)


def run_round(cluster, reader_mount, mount_process, round_index):
    """Returns the number of reads that failed."""
    names = [f"/frame-{round_index}-{index}" for index in range(FILE_COUNT)]
    server_pids = [cluster.get_pid(f"server-{index}") for index in (0, 1)]
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as readers, concurrent.futures.ThreadPoolExecutor(
        32
    ) as writers:
        list(writers.map(lambda name: publish_frame(cluster.mounts[0] + name, b"old"), names))
        list(readers.map(time.sleep, [2] * FILE_COUNT))
        # They do not keep the files.
        path_descriptors = [os.open(cluster.mounts[0] + name, os.O_PATH) for name in names]
        os.stat(reader_mount)
        try:
            # A short pause of the servers lets all lookups be in flight at once.
            for pid in server_pids:
                os.kill(pid, signal.SIGSTOP)
            opens = [readers.submit(os.open, reader_mount + name, os.O_RDONLY) for name in names]
            time.sleep(0.2)
            mount_process.send_signal(signal.SIGSTOP)
            for pid in server_pids:
                os.kill(pid, signal.SIGCONT)
            time.sleep(1.5)
            list(writers.map(lambda name: publish_frame(cluster.mounts[0] + name, b"new"), names))
            wait_until(
                lambda: sum(map(is_deleted, path_descriptors[::10])) >= 3, 3 if IS_CONTROL else 20, 0.001
            )
        finally:
            for pid in (*server_pids, mount_process.pid):
                os.kill(pid, signal.SIGCONT)
        descriptors = [each.result() for each in opens]
        time.sleep(20 if IS_CONTROL else 3)
        results = collections.Counter(map(read_and_close, descriptors))
    for descriptor in path_descriptors:
        os.close(descriptor)
    log_message(f"{FILE_COUNT} opens succeeded, and their reads gave", dict(results))
    return FILE_COUNT - results["old"] - results["new"]


def reproduce():
    with start_cluster(1, 1) as cluster:
        # Nothing listens on that port, as behind a firewall that rejects this client.
        config_path, reader_mount = (
            f"{cluster.directory}/partitioned.toml",
            f"{cluster.directory}/partitioned",
        )
        with open(config_path, "w") as file:
            file.write(re.sub(r':\d+(", directory = "servers/2")', r":20999\1", open(cluster.config).read()))
        os.mkdir(reader_mount)
        mount_process = subprocess.Popen(
            [cluster.executable, "mount", "--foreground", "--config", config_path, reader_mount],
            stderr=subprocess.DEVNULL,
        )
        try:
            assert wait_until(lambda: os.path.ismount(reader_mount), 30), "the mount did not start"
            for round_index in range(ROUND_COUNT):
                failure_count = run_round(cluster, reader_mount, mount_process, round_index)
                if failure_count > 0:
                    break
        finally:
            mount_process.kill()
            mount_process.wait()
            subprocess.run(["umount", "--lazy", reader_mount], capture_output=True)
    return (
        failure_count > 0,
        (
            f"{failure_count} of {(round_index + 1) * FILE_COUNT} files were deleted after their open had"
            " succeeded"
        ),
    )


run_reproduction(reproduce)
