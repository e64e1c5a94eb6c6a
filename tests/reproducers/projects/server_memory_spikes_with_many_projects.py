"""Creates 10,000 empty projects and kills server 0. The peak memory of the others must stay below 1,024 MiB.

--control kills no server.
"""

import concurrent.futures
import os
import re
import time

from local_cluster import IS_CONTROL, read_file, run_script, start_cluster

PROJECT_COUNT = 10000
MAX_PEAK_MEBIBYTES = 1024  # The goal in docs/scale.md.


def get_peak_mebibytes(cluster, server_index):
    process_id = int(read_file(f"{cluster.directory}/run/server-{server_index}.pid").split()[0])
    return int(re.search(rb"VmHWM:\s+(\d+)", read_file(f"/proc/{process_id}/status"))[1]) // 1024


def main():
    with start_cluster() as cluster:
        os.mkdir(f"{cluster.mounts[0]}/shots")

        def create_project(index):
            os.mkdir(f"{cluster.mounts[0]}/shots/{index}")
            cluster.run_mendfs("project", "set", f"/shots/{index}", "--max-bytes", "1TB")

        with concurrent.futures.ThreadPoolExecutor(200) as executor:
            list(executor.map(create_project, range(PROJECT_COUNT)))
        print("peak MiB before:", [get_peak_mebibytes(cluster, index) for index in range(3)])
        if not IS_CONTROL:
            cluster.control_cluster("kill", 0)
        time.sleep(25)
        peaks = [get_peak_mebibytes(cluster, index) for index in (1, 2)]
        return max(peaks) > MAX_PEAK_MEBIBYTES, f"the peak memory of servers 1 and 2 is {peaks} MiB"


run_script(main)
