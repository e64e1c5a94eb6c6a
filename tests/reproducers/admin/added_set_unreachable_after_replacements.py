"""A program whose cluster.toml lists three running servers cannot reach an added set whose machines were
replaced.

docs/growth.md: "A program needs one address in its file that answers". The servers pass on the addresses of
`set add`, and never those of `server replace --address`. --control replaces only two of the three machines.
"""
from operator_cluster import IS_CONTROL, Cluster, log, run_script

ADDED_INDEXES = (3, 4, 5)


def reproduce():
    with Cluster() as cluster:
        original_config = cluster.copy_config("original")
        cluster.run(
            "set",
            "add",
            *(f"{cluster.host}:{7000 + index}=rack{index % 3}" for index in ADDED_INDEXES),
            check=True,
        )
        for index in ADDED_INDEXES:
            cluster.run_offline("format", "server", index=index, check=True)
        cluster.start(*ADDED_INDEXES)
        cluster.run("rebalance", "wait", "--timeout", 120, check=True, timeout=150)
        files = cluster.put_files("frame", 8)
        for index in ADDED_INDEXES[: 2 if IS_CONTROL else 3]:
            cluster.kill(index)
            cluster.wipe(index)
            cluster.run(
                "server",
                "replace",
                "--index",
                index,
                "--address",
                f"{cluster.host}:{7100 + index}",
                check=True,
            )
            cluster.start(index)
            cluster.wait_for_heal()
        cluster.wait_until_healthy()
        wrong_files = cluster.list_wrong_files(files, original_config)
        if wrong_files:
            log(next(iter(wrong_files.values())).splitlines()[-1])
            return (
                f"{len(wrong_files)} of {len(files)} files of a healthy cluster are unreadable with the"
                " original file"
            )


run_script(reproduce)
