"""An outage begins while the subdirectory count of one shard of the root directory is unknown."""

import errno
import itertools
import os
import time
from collections import defaultdict

from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, parse_report, wait_until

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


def test_only_stat_of_a_directory_with_an_unknown_link_count_fails(start_routed_cluster):
    cluster = start_routed_cluster(set_count=2)
    path = start_outage(cluster)
    try:
        assert path.parent.stat().st_nlink == 5
    except OSError as error:
        assert error.errno == errno.EROFS
    assert path.stat().st_size == len(path.read_text()) == 6
    cluster.set_rules()
    cluster.wait_for_heal()
    wait_until(lambda: get_error_code(path.parent.stat) == 0, "stat succeeds")
    assert path.parent.stat().st_nlink == 5


@expect_failure("a permission check and stat send the same request", is_race=True)
def test_path_through_a_directory_with_an_unknown_link_count_works_without_thread_ids(start_routed_cluster):
    cluster = start_routed_cluster(set_count=2)
    cluster.kill_process("c0")
    cluster.start_process("c0", ["unshare", "--pid", "--fork", "--kill-child"])
    wait_until(lambda: os.path.ismount(cluster.mounts[0]), "the mount exists")
    check_promise(get_error_code(start_outage(cluster).read_text) == 0, "a read on a healthy set fails")
