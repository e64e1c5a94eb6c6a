"""While a set cannot publish a directory's times, stat reads its shards, and a path walk does not."""

import itertools
import os
import time

import pytest

from local_cluster import parse_report, run_command

# Exceeds the documented lag of a directory's times.
LAG_SECONDS = 2.5


def find_name(cluster, set_index):
    for name in map(str, itertools.count()):
        result = cluster.run_mendfs("admin", "locate", f"/{name}", "--json", check=False)
        if parse_report(result)["entry"]["set"] == set_index:
            return name


def read_cached_mtime_ns(path):
    """Sends no request, and returns the time of the last reply that the kernel has received."""
    return int(run_command("stat", "--cached=always", "--format=%.9Y", path).stdout.replace(".", ""))


def test_only_stat_reads_unpublished_shards(start_routed_cluster):
    cluster = start_routed_cluster(set_count=2, mount_count=2)
    writer, reader = cluster.mounts
    absent_name, new_name = find_name(cluster, 0), find_name(cluster, 1)
    # Set 0 has the root's inode. The mounts still reach both sets.
    cluster.set_rules(*(f"ip saddr {{{source}}} ip daddr {{{destination}}} drop"
                        for pair in itertools.product(cluster.servers[:3], cluster.servers[3:])
                        for source, destination in (pair, pair[::-1])))
    (writer / new_name).touch()
    expected_time = writer.stat().st_mtime_ns
    time.sleep(LAG_SECONDS)
    with pytest.raises(FileNotFoundError):
        os.open(reader / absent_name, os.O_RDONLY)
    assert read_cached_mtime_ns(reader) != expected_time
    # The kernel must not have cached the reply to the path walk.
    with pytest.raises(FileNotFoundError):
        os.open(reader / absent_name, os.O_RDONLY)
    assert reader.stat().st_mtime_ns == expected_time
