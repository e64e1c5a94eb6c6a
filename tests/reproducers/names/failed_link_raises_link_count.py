"""Two mounts link their own files to one name. A third sees link count 2 on the file whose link fails.

Usage: failed_link_raises_link_count.py MENDFS [--control]
With --control, the second link starts after the first has returned.
"""
import multiprocessing
import os

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

ROUND_COUNT = 40


def link_files(mount, racer_index, barrier, finished, has_won):
    for round_index in range(ROUND_COUNT):
        barrier.wait(60)
        while IS_CONTROL and racer_index == 1 and not finished[2 * round_index]:
            os.sched_yield()
        try:
            os.link(f"{mount}/job/own-{round_index}-{racer_index}", f"{mount}/job/lock-{round_index}")
            has_won[2 * round_index + racer_index] = 1
        except FileExistsError:
            pass
        finished[2 * round_index + racer_index] = 1


def poll_link_counts(mount, racer_index, barrier, finished, max_counts):
    for round_index in range(ROUND_COUNT):
        index = 2 * round_index + racer_index
        descriptor = os.open(f"{mount}/job/own-{round_index}-{racer_index}", os.O_RDONLY)
        barrier.wait(60)
        while not finished[index]:
            max_counts[index] = max(max_counts[index], os.fstat(descriptor).st_nlink)
        os.close(descriptor)


def reproduce():
    with start_cluster(mount_count=3) as cluster:
        os.mkdir(f"{cluster.mounts[0]}/job")
        for index in range(2 * ROUND_COUNT):
            open(f"{cluster.mounts[0]}/job/own-{index // 2}-{index % 2}", "w").close()
        barrier = multiprocessing.Barrier(4)
        finished, has_won, max_counts = (multiprocessing.RawArray("i", 2 * ROUND_COUNT) for _ in range(3))
        processes = []
        for index in range(2):
            for function, mount, output in (
                (link_files, cluster.mounts[index], has_won),
                (poll_link_counts, cluster.mounts[2], max_counts),
            ):
                arguments = (mount, index, barrier, finished, output)
                processes.append(multiprocessing.Process(target=function, args=arguments, daemon=True))
                processes[-1].start()
        for process in processes:
            process.join()
        if any(process.exitcode for process in processes) or sum(has_won) != ROUND_COUNT:
            raise RuntimeError(f"a worker failed, or {sum(has_won)} links succeeded in {ROUND_COUNT} rounds")
        wrong_count = sum(count > 1 and not is_winner for count, is_winner in zip(max_counts, has_won))
        return wrong_count > 0, f"{wrong_count} of {ROUND_COUNT} files whose link gave EEXIST showed 2 links"


if __name__ == "__main__":
    run_reproduction(reproduce)
