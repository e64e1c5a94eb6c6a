"""1,500 clients read 4 MiB each of one file on a healthy set of hard disks. No read may fail.

The hard disks are those of the product's libseek_latency.so: 5 ms for each seek, or about 200 MB/s at this
read size. With --control, 150 clients read the same number of bytes. The load process needs about 10 GB of
memory.
"""
from local_cluster import BUILD_DIRECTORY, IS_CONTROL, run_reproduction, start_cluster


def reproduce():
    disk_model = BUILD_DIRECTORY / "libseek_latency.so"
    if not disk_model.exists():
        raise RuntimeError(f"{disk_model} does not exist")
    session_count, round_count = (150, 40) if IS_CONTROL else (1500, 4)
    with start_cluster(environment={"LD_PRELOAD": str(disk_model)}) as cluster:
        load = cluster.run_load(
            "scan",
            sessions=session_count,
            rounds=round_count,
            size=1 << 20,
            stride=1,
            threads=6,
            seconds=150,
            interval=5,
        )
        status = cluster.run_mendfs("status", check=False)
    summary = (
        f"{load.call_counts.get('read')} reads by {session_count} clients; errors: {load.error_counts};"
        f" unfinished clients: {load.unfinished_count}"
    )
    return (
        bool(load.error_counts or load.unfinished_count),
        f"{summary}; `status` exits with {status.returncode}",
    )


run_reproduction(reproduce)
