"""With outage_timeout, calls below a directory that another mount has moved give ESTALE during a short
outage.

Two servers of set 1 are down for 12 s. One job waits for it in a create in /final. Another job works in a
shot that mount B has moved from /work to /final. B then moves it back, and a third job uses the absolute
path. In the control no job waits in /final.
"""
import os
import time

from process_cluster import IS_CONTROL, Child, Cluster, get_errno_name, log, run_script, write_file


def find_name(cluster, mount, parents, prefix, set_index):
    """Returns a name that has its entry and its inode on the set in each parent, or None. Creates
    directories.
    """

    def is_on_set(path):
        os.mkdir(mount + path)
        return all(
            part["set"] == set_index for part in cluster.locate(path).values() if isinstance(part, dict)
        )

    names = (f"{prefix}{index}" for index in range(24))
    return next((name for name in names if all(is_on_set(f"{parent}/{name}") for parent in parents)), None)


def create_file(path):
    yield get_errno_name(lambda: write_file(path, b"frame"))


def open_path(path):
    yield get_errno_name(lambda: os.open(path, os.O_RDONLY))


def work_in_directory(path, name):
    os.chdir(path)
    yield "started"
    yield from open_path(name)


def reproduce():
    with Cluster(set_count=2) as cluster:
        mount, other_mount = cluster.mount("a", "outage_timeout=120"), cluster.mount("b")
        for attempt in range(20):
            work, final = (
                "/" + find_name(cluster, other_mount, [""], f"{prefix}{attempt}.", 0)
                for prefix in ("work", "final")
            )
            if name := find_name(cluster, other_mount, [work, final], "shot", 0):
                break
        os.stat(mount + final)
        shot, moved_shot = f"{work}/{name}", f"{final}/{name}"
        blocked_path = f"{final}/" + find_name(cluster, other_mount, [final], "frame", 1)
        os.rmdir(other_mount + moved_shot)
        os.rmdir(other_mount + blocked_path)
        frame_name = find_name(cluster, other_mount, [shot], "frame", 0)
        with Child(work_in_directory(mount + shot, frame_name)) as worker, Child(
            create_file(mount + blocked_path)
        ) as creator, Child(open_path(f"{mount}{shot}/{frame_name}")) as reader:
            worker.run_step()
            os.rename(other_mount + shot, other_mount + moved_shot)
            time.sleep(3)
            cluster.kill(3, 4)
            if not IS_CONTROL:
                creator.start_step()
            time.sleep(2)
            worker.start_step()
            time.sleep(5)
            move_error = get_errno_name(lambda: os.rename(other_mount + moved_shot, other_mount + shot))
            reader.start_step()
            time.sleep(5)
            cluster.start(3, 4)
            errors = {
                "relative": worker.finish_step(),
                "absolute": reader.finish_step() if not move_error else None,
            }
            log(
                errors,
                "the move back:",
                move_error,
                "the waiting create:",
                IS_CONTROL or creator.finish_step(),
            )
        log(cluster.read_log("a", 3))
        return any(errors.values()) and f"open gives {errors} in an outage of 12 s, with outage_timeout=120"


run_script(reproduce)
