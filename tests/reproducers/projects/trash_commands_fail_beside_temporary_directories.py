"""Lists the trash of a project with 6,000 removed directories, beside jobs with temporary directories.

--control runs no jobs.
"""

import concurrent.futures
import itertools
import multiprocessing
import os
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

DIRECTORY_COUNT = 6000
JOB_COUNT = 16
ATTEMPT_COUNT = 10


def run_jobs(prefix):
    for index in itertools.count():
        directory = f"{prefix}-{index}"
        os.mkdir(directory)
        write_file(f"{directory}/lock", b"")
        os.unlink(f"{directory}/lock")
        time.sleep(1)
        os.rmdir(directory)


def main():
    with start_cluster(mount_count=2) as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.makedirs(f"{show}/tmp")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            list(
                executor.map(
                    lambda index: os.makedirs(f"{show}/old/{index % 50}/{index}"), range(DIRECTORY_COUNT)
                )
            )
        cluster.run_mendfs("rm", "-r", "/show/old")
        jobs = [
            multiprocessing.Process(target=run_jobs, args=(f"{cluster.mounts[1]}/show/tmp/job{index}",))
            for index in range(0 if IS_CONTROL else JOB_COUNT)
        ]
        try:
            for job in jobs:
                job.start()
                time.sleep(1 / JOB_COUNT)
            results = [
                cluster.run_mendfs("trash", "list", "/show", check=False) for _ in range(ATTEMPT_COUNT)
            ]
        finally:
            for job in jobs:
                job.kill()
                job.join()
        errors = [result.stderr.strip() for result in results if result.returncode != 0]
        return bool(errors), f"{len(errors)} of {ATTEMPT_COUNT} listings fail {set(errors) or ''}"


run_script(main)
