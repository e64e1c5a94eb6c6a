"""`mendfs mkdir --shards`, and the trees that inherit its count."""

import json
import os

from local_cluster import parse_report
from operator_support import expect_failure, run_on_cluster


def test_narrow_tree_costs_fewer_requests_and_uses_all_sets(start_cluster):
    cluster = start_cluster(set_count=4, mount_count=1)
    mount = cluster.mounts[0]
    run_on_cluster(cluster, "mkdir", "/wide")
    run_on_cluster(cluster, "mkdir", "--shards", 1, "/narrow")

    def locate_path(path):
        return parse_report(run_on_cluster(cluster, "locate", "--json", path))

    def count_listing_requests():
        counters = json.loads(os.getxattr(mount, "system.mendfs.counters"))
        return sum(counters.get(name, {}).get("requests", 0) for name in ("opendir", "readdir"))

    # 64 directories miss one of four sets with a probability of 4e-8.
    names = [str(index) for index in range(64)]
    request_counts = {}
    for tree in "wide", "narrow":
        for name in names:
            (mount / tree / name).mkdir()
            (mount / tree / name / "file").write_text(name)
        initial_count = count_listing_requests()
        assert all(os.listdir(mount / tree / name) == ["file"] for name in names)
        request_counts[tree] = count_listing_requests() - initial_count
    assert request_counts["narrow"] < request_counts["wide"] / 2
    assert [locate_path(path)["shard_count"] for path in ("/wide/0", "/narrow", "/narrow/0")] == [4, 1, 1]
    set_indexes = set()
    for name in names:
        set_indexes.add(locate_path(f"/narrow/{name}/file")["data"]["set"])
        if len(set_indexes) == 4:
            break
    assert set_indexes == {0, 1, 2, 3}


def test_mkdir_applies_the_umask_and_names_its_errors(start_cluster):
    cluster = start_cluster(set_count=1, mount_count=1)
    previous_mask = os.umask(0o027)
    try:
        run_on_cluster(cluster, "mkdir", "/first/", "/first/second")
    finally:
        os.umask(previous_mask)
    assert (cluster.mounts[0] / "first/second").stat().st_mode == 0o40750
    expect_failure(cluster, "File exists", "mkdir", "/first")
    expect_failure(cluster, "File exists", "mkdir", "/")
    expect_failure(cluster, "No such file", "mkdir", "/absent/child")
    result = run_on_cluster(cluster, "mkdir", "--shards", 3, "/other", check=False)
    assert result.returncode == 2 and "--shards" in result.stderr
    assert os.listdir(cluster.mounts[0]) == ["first"]
