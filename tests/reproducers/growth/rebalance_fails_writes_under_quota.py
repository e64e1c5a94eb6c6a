"""Writes in a project at 60% of its quota block for as long as slots keep moving, and fail with EBUSY after
20 s.

All servers are up. --control runs the same writes for 30 s without a rebalance.
"""
import itertools
import os
import threading
import time

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster, wait_until

SET_COUNT = 3


def reproduce():
    with start_cluster(set_count=SET_COUNT, mount_count=1) as cluster:
        mount = cluster.mounts[0]
        os.mkdir(f"{mount}/show")
        cluster.run_mendfs("project", "set", "/show", "--max-bytes", "20MiB")
        with open(f"{mount}/show/existing", "wb") as file:
            file.write(os.urandom(11 * MIB))
        stop_event, errors, durations = threading.Event(), [], []

        def publish_frames():
            while not stop_event.wait(0.05):
                start_time = time.monotonic()
                try:
                    with open(f"{mount}/show/frame.tmp", "wb") as file:
                        file.write(bytes(MIB))
                    os.rename(f"{mount}/show/frame.tmp", f"{mount}/show/frame")
                except OSError as error:
                    errors.append(error)
                    log_message(f"a publish failed after {time.monotonic() - start_time:.1f} s: {error}")
                durations.append(time.monotonic() - start_time)

        publisher = threading.Thread(target=publish_frames, daemon=True)
        publisher.start()
        try:
            time.sleep(3)
            log_message("start;", len(durations), "publishes so far")
            if IS_CONTROL:
                time.sleep(30)
            else:
                # An empty cluster moves its slots within seconds, so several changes follow each other.
                cluster.add_set()
                cluster.add_set()
                end_time = time.monotonic() + 45
                for index in itertools.cycle(range(SET_COUNT + 2)):
                    cluster.run_mendfs("set", "drain", index)
                    cluster.run_mendfs("set", "drain", "--cancel", (index - 1) % (SET_COUNT + 2))
                    wait_until(
                        lambda: errors or cluster.get_json("rebalance", "status")["slots_to_move"] < 1500,
                        30,
                        interval=0.1,
                    )
                    if errors or time.monotonic() > end_time:
                        break
                log_message(
                    cluster.get_output("rebalance", "status"), "health:", cluster.get_json("status")["health"]
                )
        finally:
            stop_event.set()
            publisher.join(60)
        return (
            bool(errors) or max(durations) > 8,
            (
                f"{len(errors)} of {len(durations)} publishes failed, and the longest took"
                f" {max(durations):.1f} s"
            ),
        )


run_reproduction(reproduce)
