"""With outage_timeout, execve of a closed binary fails with ETXTBSY if a short outage follows the close.

One mount installs and closes the binary, and another one then runs it. --control leaves the outage out.
"""
import concurrent.futures
import os
import subprocess
import time

from local_cluster import IS_CONTROL, get_errno_name, run_reproduction, start_cluster

ROUND_COUNT = 6
OUTAGE_SECONDS = 1.9


def find_bug():
    with open("/bin/true", "rb") as file:
        content = file.read()
    with start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        writer, runner = (cluster.add_mount(name, "outage_timeout=900") for name in ("writer", "runner"))
        for index in range(ROUND_COUNT):
            descriptor = os.open(f"{writer}/tool.tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o755)
            os.write(descriptor, content)
            os.close(descriptor)
            os.rename(f"{writer}/tool.tmp", f"{writer}/tool{index}")
            job = pool.submit(subprocess.check_call, [f"{runner}/tool{index}"])
            if not IS_CONTROL:
                time.sleep(0.05)
                cluster.control_servers("pause", 0, 1)
                time.sleep(OUTAGE_SECONDS)
                cluster.control_servers("resume", 0, 1)
            try:
                job.result(60)
            except OSError as error:
                return f"execve gave {get_errno_name(error)} in round {index}, after the close had returned"
            time.sleep(1)
    return None


run_reproduction(find_bug)
