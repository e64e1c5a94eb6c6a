"""With `cached_reads`, eight processes open, read and close a finished frame again and again, and a ninth
opens it with O_DIRECT. Nobody writes, renames or removes it, so no `open` may fail.

--control leaves out O_DIRECT.
"""
import errno
import multiprocessing
import os
import random
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

READER_COUNT, MAX_SECONDS = 9, 60


def open_frames(mount, flags, frame_index, counts, is_finished):
    while not is_finished.is_set():
        try:
            descriptor = os.open(f"{mount}/{frame_index.value}", flags)
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
            descriptor = None
        with counts.get_lock():
            counts[descriptor is None] += 1
        if descriptor is not None:
            os.pread(descriptor, 4096, 0)
            time.sleep(random.uniform(0, 0.003))
            os.close(descriptor)
        time.sleep(random.uniform(0, 0.05) if flags & os.O_DIRECT else 0)


def reproduce():
    with start_cluster(1, 2, ("-o", "cached_reads")) as cluster:
        frame_index, counts, is_finished = (
            multiprocessing.Value("i", -1),
            multiprocessing.Array("i", 2),
            multiprocessing.Event(),
        )

        def add_frame():
            with open(f"{cluster.mounts[1]}/{frame_index.value + 1}", "wb") as file:
                file.write(b"a" * 20000)
            frame_index.value += 1

        add_frame()
        readers = [
            multiprocessing.Process(
                target=open_frames,
                daemon=True,
                args=(
                    cluster.mounts[0],
                    os.O_DIRECT * (index == 0 and not IS_CONTROL),
                    frame_index,
                    counts,
                    is_finished,
                ),
            )
            for index in range(READER_COUNT)
        ]
        for reader in readers:
            reader.start()
        deadline = time.monotonic() + MAX_SECONDS
        while time.monotonic() < deadline and counts[1] < 5:
            time.sleep(0.05)
            add_frame()
        is_finished.set()
        for reader in readers:
            reader.join()
        if any(reader.exitcode for reader in readers):
            raise RuntimeError("a reader has failed with another error")
        print(
            "".join(
                [
                    line
                    for line in open(f"{cluster.directory}/logs/mount-0.log")
                    if "Stale" in line or "is open under" in line
                ][:1]
            ),
            end="",
        )
        return (
            counts[1] > 0,
            (
                f"{counts[1]} of {sum(counts)} opens by name of {frame_index.value + 1} unchanged frames gave"
                " ESTALE"
            ),
        )


run_reproduction(reproduce)
