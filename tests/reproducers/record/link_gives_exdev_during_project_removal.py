"""A job makes hard links within one directory of a project while `mendfs project remove` runs. No `link` may
fail.

--control changes the project's settings instead of removing it.
"""
import os
import subprocess
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

ROUND_COUNT = 4


def reproduce():
    with start_cluster(1, 1) as cluster:
        failures, call_count = [], 0
        for index in range(ROUND_COUNT):
            directory = f"{cluster.mounts[0]}/show{index}/shot"
            os.makedirs(directory)
            cluster.run_mendfs(
                "project", "set", f"/show{index}", "--max-files", 100000, "--config", cluster.config
            )
            open(f"{directory}/frame", "w").close()
            descriptor, command, start = os.open(directory, os.O_RDONLY), None, time.monotonic()
            while command is None or command.poll() is None:
                if command is None and time.monotonic() > start + 0.5 + 0.4 * index:
                    arguments = (
                        ["set", f"/show{index}", "--max-files", "200000"]
                        if IS_CONTROL
                        else ["remove", f"/show{index}"]
                    )
                    command = subprocess.Popen(
                        [cluster.executable, "project", *arguments, "--config", cluster.config],
                        stdout=subprocess.DEVNULL,
                    )
                call_count += 1
                try:
                    os.link("frame", "link", src_dir_fd=descriptor, dst_dir_fd=descriptor)
                    os.unlink("link", dir_fd=descriptor)
                except OSError as error:
                    failures.append((index, error.strerror))
                time.sleep(0.01)
            os.close(descriptor)
            if command.returncode:
                raise RuntimeError(f"the project command exited with {command.returncode}")
        return (
            bool(failures),
            (
                f"{len(failures)} of {call_count} links failed, in {len({index for index, _ in failures})} of"
                f" {ROUND_COUNT} rounds {({text for _, text in failures} or '')}"
            ),
        )


run_reproduction(reproduce)
