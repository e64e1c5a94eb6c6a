"""A file that is overwritten while its slot moves fills the destination set with garbage that is never freed.

--control stops the writers before the drain.
"""
import multiprocessing
import os
import random
import time

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster, wait_until

CAPACITY_BYTES = 512 * MIB
FILE_MIB = 48
WRITER_COUNT = 3


def overwrite_file(path, stop_event, written_mib):
    descriptor = os.open(path, os.O_WRONLY)
    block = os.urandom(MIB)
    while not stop_event.is_set():
        os.pwrite(descriptor, block, random.randrange(FILE_MIB) * MIB)
        written_mib.value += 1


def describe_sets(cluster):
    status = cluster.get_json("status")
    data = {row["set"]: row["data_bytes"] // MIB for row in status["servers"]}
    return ", ".join(
        f"set {row['index']}: {row['health']}, {data[row['index']]} MiB" for row in status["sets"]
    )


def reproduce():
    with start_cluster(
        set_count=2, mount_count=1, store_settings={"capacity_bytes": CAPACITY_BYTES}
    ) as cluster:
        mount = cluster.mounts[0]
        busy_path, other_path = cluster.create_file_on_set(0, "/cache"), cluster.create_file_on_set(
            1, "/other"
        )
        os.mkdir(f"{mount}/show")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 86400)
        trashed_path = cluster.create_file_on_set(1, "/show/removed")
        with open(mount + trashed_path, "wb") as file:
            file.write(os.urandom(MIB))
        os.unlink(mount + trashed_path)
        with open(mount + busy_path, "wb") as file:
            file.write(os.urandom(FILE_MIB * MIB))
        stop_event, written_mib = multiprocessing.Event(), multiprocessing.Value("q", 0)
        writers = [
            multiprocessing.Process(
                target=overwrite_file, args=(mount + busy_path, stop_event, written_mib), daemon=True
            )
            for _ in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        time.sleep(3)
        log_message(f"{written_mib.value // 3} MiB/s of overwrites;", describe_sets(cluster))
        if IS_CONTROL:
            stop_event.set()
        cluster.run_mendfs("set", "drain", 0)

        def is_full_or_done():
            log_message(written_mib.value, describe_sets(cluster))
            return (
                cluster.get_json("status")["sets"][1]["health"] == "full"
                or cluster.get_json("rebalance", "status")["is_done"]
            )

        wait_until(is_full_or_done, 100, interval=3)
        stop_event.set()
        for writer in writers:
            writer.join(30)
        log_message("the writers have stopped with the exit codes", [writer.exitcode for writer in writers])
        is_done = cluster.wait_for_rebalance(75)
        log_message(describe_sets(cluster), "\n" + cluster.get_output("rebalance", "status"))
        write_error = None
        try:
            with open(mount + other_path, "wb") as file:
                file.write(os.urandom(8 * MIB))
        except OSError as error:
            write_error = error
        trash_bytes = cluster.get_json("project", "usage", "/show")["trash_bytes"]
        return (
            not is_done or write_error is not None or trash_bytes == 0,
            (
                f"with {FILE_MIB} MiB of files on sets of {CAPACITY_BYTES // MIB} MiB, the drain finished"
                f" after the last write: {is_done}; a write to a file on set 1 gave: {write_error}; the trash"
                f" has {trash_bytes} of {MIB} bytes"
            ),
        )


run_reproduction(reproduce)
