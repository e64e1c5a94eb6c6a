"""The catch-up of a rebooted server gives the writers of a set that is 75% full ENOSPC.

Usage: catch_up_gives_writers_enospc.py MENDFS [--control]. The control has the same load without the reboot.
"""
import errno
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import IS_CONTROL, MIB, Cluster, log, run_main, write_files

CAPACITY_MIB = 1536
FILE_COUNT = CAPACITY_MIB * 75 // 100  # Of 1 MiB each.
PAUSE_SECONDS = 0.06  # One writer, so at most 17 MiB/s.
WARM_UP_MIB, MISSED_MIB = 250, 800
PHASE_SECONDS = 70


class Overwriter:
    def __init__(self, directory):
        self.directory, self.generator, self.data = directory, random.Random(0), os.urandom(MIB)

    def run_until(self, is_finished):
        """Overwrites random files until is_finished(success_count). Returns that count, and the times of the
        refusals.
        """
        success_count, refusal_times = 0, []
        deadline = time.monotonic() + PHASE_SECONDS
        while not is_finished(success_count) and time.monotonic() < deadline:
            with open(f"{self.directory}/{self.generator.randrange(FILE_COUNT)}", "r+b", buffering=0) as file:
                try:
                    file.write(self.data)
                    success_count += 1
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    refusal_times.append(time.monotonic())
            time.sleep(PAUSE_SECONDS)
        return success_count, refusal_times


def log_space(cluster, phase, success_count, refusal_times):
    figures = [
        (server["data_bytes"] // MIB, server["available_bytes"] // MIB)
        for server in cluster.get_status()["servers"]
        if server["state"] == "voting"
    ]
    log(
        f"{phase}: {success_count} writes succeeded, {len(refusal_times)} gave ENOSPC; (data, available) MiB:"
        f" {figures}"
    )


def main():
    with Cluster(capacity_bytes=CAPACITY_MIB * MIB) as cluster, ThreadPoolExecutor(1) as pool:
        write_files(f"{cluster.mounts[0]}/frames", FILE_COUNT, MIB)
        overwriter = Overwriter(f"{cluster.mounts[0]}/frames")
        log_space(cluster, "three servers", *overwriter.run_until(lambda count: count >= WARM_UP_MIB))
        if not IS_CONTROL:
            cluster.stop_server(2, signal.SIGTERM)
        log_space(cluster, "absence", *overwriter.run_until(lambda count: count >= MISSED_MIB))
        if not IS_CONTROL:
            cluster.start_server(2)
        heal = pool.submit(cluster.wait_for_heal, PHASE_SECONDS)
        success_count, refusal_times = overwriter.run_until(lambda count: count >= 100 and heal.done())
        log_space(cluster, "catch-up", success_count, refusal_times)
    duration = refusal_times[-1] - refusal_times[0] if refusal_times else 0
    return (
        bool(refusal_times),
        (
            f"{len(refusal_times)} writes gave ENOSPC within {duration:.1f} s, with {FILE_COUNT} of"
            f" {CAPACITY_MIB} MiB in files"
        ),
    )


run_main(main)
