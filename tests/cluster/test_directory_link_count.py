"""A directory's link count is 1, and needs no shard."""

import itertools
import os
import time
from collections import defaultdict

from local_cluster import parse_report, wait_until

LAG_REPORT_SECONDS = 4
ATTRIBUTE_EXPIRY_SECONDS = 0.5


def choose_names(cluster):
    """Returns a name on set 0, which has the root's inode, and three names in one shard on set 1."""
    healthy_names, names_by_slot = [], defaultdict(list)
    for name in map(str, itertools.count()):
        result = cluster.run_mendfs("admin", "locate", f"/{name}", "--json", check=False)
        entry = parse_report(result)["entry"]
        (names_by_slot[entry["slot"]] if entry["set"] == 1 else healthy_names).append(name)
        shard_names = max(names_by_slot.values(), key=len, default=[])
        if healthy_names and len(shard_names) >= 3:
            return healthy_names[0], shard_names[:3]


def start_outage(cluster):
    """Each server of set 1 misses one of three mkdirs. Returns the path of a file on set 0."""
    [mount], servers = cluster.mounts, cluster.servers[3:]
    file_name, directory_names = choose_names(cluster)
    (mount / file_name).write_text("pixels")
    partition = [f"ip saddr {{{source}}} ip daddr {{{destination}}} drop"
                 for source, destination in itertools.permutations(servers, 2)]
    for name, server in zip(directory_names, servers):
        cluster.set_rules(*partition, f"ip daddr {{{server}}} ip protocol tcp reject with tcp reset")
        time.sleep(LAG_REPORT_SECONDS)
        (mount / name).mkdir()
    cluster.drop_packets(servers)
    time.sleep(ATTRIBUTE_EXPIRY_SECONDS)
    return mount / file_name


def test_link_count_is_1_until_the_removal(start_cluster):
    directory = start_cluster(1, 1).mounts[0] / "shot"
    (directory / "layer").mkdir(parents=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        assert os.fstat(descriptor).st_nlink == directory.parent.stat().st_nlink == 1
        (directory / "layer").rmdir()
        assert os.fstat(descriptor).st_nlink == 1
        directory.rmdir()
        assert os.fstat(descriptor).st_nlink == 0
    finally:
        os.close(descriptor)


def test_stat_and_paths_work_in_the_outage_of_a_shard_without_thread_ids(start_routed_cluster):
    cluster = start_routed_cluster(set_count=2)
    cluster.kill_process("c0")
    cluster.start_process("c0", ["unshare", "--pid", "--fork", "--kill-child"])
    wait_until(lambda: os.path.ismount(cluster.mounts[0]), "the mount exists")
    path = start_outage(cluster)
    assert path.parent.stat().st_nlink == 1
    assert path.read_text() == "pixels"
