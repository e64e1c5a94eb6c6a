"""After `put -a` has been killed and resumed with exit status 0, servers replace the modification times that
it has set on directories.

The rerun starts about 3 s after the kill, when the servers settle the changes of the dead process. --control
starts it after 12 s.
"""
import os
import subprocess
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster

DIRECTORY_COUNT = 60
FILE_COUNT = 40
SOURCE_TIME = 1_000_000_000
RERUN_DELAYS = [12] * 8 if IS_CONTROL else [2.0 + 0.1 * index for index in range(16)]
SETTLE_SECONDS = 15


def create_source(source):
    for directory in (f"{source}/{index}" for index in range(DIRECTORY_COUNT)):
        os.makedirs(directory)
        for index in range(FILE_COUNT):
            if index % 8 == 0:
                os.symlink("target", f"{directory}/{index}")
            elif index % 8 == 2:
                os.link(f"{directory}/{index - 1}", f"{directory}/{index}")
            else:
                with open(f"{directory}/{index}", "wb") as file:
                    file.write(os.urandom(3000))
        os.utime(directory, (SOURCE_TIME, SOURCE_TIME))


def reproduce():
    with start_cluster(2, 1) as cluster:
        source = f"{cluster.directory}/source"
        create_source(source)
        start_time = time.monotonic()
        cluster.run_mendfs("put", "-a", source, "/complete")
        duration = time.monotonic() - start_time
        for index, delay in enumerate(RERUN_DELAYS):
            upload = subprocess.Popen(
                [cluster.executable, "put", "--config", cluster.config, "-a", source, f"/copy{index}"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            time.sleep(duration * (0.2 + 0.1 * (index % 4)))
            upload.kill()
            upload.wait()
            time.sleep(delay)
            cluster.run_mendfs("put", "-a", source, f"/copy{index}")
        time.sleep(SETTLE_SECONDS)
        counts = [
            sum(
                os.stat(f"{cluster.mounts[0]}/copy{index}/{name}").st_mtime != SOURCE_TIME
                for name in range(DIRECTORY_COUNT)
            )
            for index in range(len(RERUN_DELAYS))
        ]
        log_message("directories with a wrong time, for each copy:", counts)
        return (
            any(counts),
            (
                f"{sum(counts)} directories in {sum(map(bool, counts))} of {len(counts)} resumed copies have"
                " another modification time than their source"
            ),
        )


run_reproduction(reproduce)
