"""Sets and spares are added, drained and removed with the documented commands, while clients keep working."""

import secrets
import shutil
import socket
from pathlib import Path

from frames import PublishLoad, find_damaged_frames, generate_content, publish_frames
from local_cluster import Cluster, parse_report, run_command, run_mendfs, wait_until
from operator_support import expect_failure, get_status, run_in_background, run_on_cluster
from released_format import check_missed_files, check_tree

SLOT_COUNT = 16384
REBALANCE_TIMEOUT_SECONDS = 280
RELEASED_FIXTURE = Path(__file__).parent / "fixtures" / "release-0.2.2-spare-interrupted.tar.xz"


def get_slot_counts(cluster):
    return {row["index"]: row["slot_count"] for row in cluster.get_rebalance_status()["sets"]}


def copy_config(cluster):
    return Path(shutil.copy(cluster.config, cluster.directory / "original.toml"))


def make_server_arguments(cluster, count):
    """Returns unused ports on the loopback address of the cluster."""
    host, _ = cluster.get_server_address(0)
    listeners = [socket.create_server((host, 0)) for _ in range(count)]
    addresses = [f"{host}:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()
    return addresses


def read_frame(config, name, output_path):
    run_mendfs("get", "--config", config, f"/{name}", output_path)
    return output_path.read_bytes()


def test_cluster_grows_and_loses_its_first_set_under_load(start_cluster, work_directory):
    cluster = start_cluster()
    original_config = copy_config(cluster)
    names = publish_frames(cluster.mounts[0], "old", 200)
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", thread_count=2):
        cluster.add_set()
        run_mendfs("rebalance", "wait", "--config", original_config,
                   timeout_seconds=REBALANCE_TIMEOUT_SECONDS)
        assert get_slot_counts(cluster) == {0: SLOT_COUNT // 2, 1: SLOT_COUNT // 2}
        locations = [parse_report(run_mendfs("locate", "--config", original_config, "--json", f"/{name}"))
                     for name in names[:40]]
        assert {location["entry"]["set"] for location in locations} == {0, 1}
        expect_failure(cluster, "set 0 is not empty", "set", "remove", 0)

        run_mendfs("set", "drain", "--config", original_config, 0)
        run_mendfs("fsck", "--config", original_config)
        cluster.wait_for_rebalance(REBALANCE_TIMEOUT_SECONDS)
        assert get_slot_counts(cluster) == {0: 0, 1: SLOT_COUNT}
        assert "No initial set is left" in run_on_cluster(cluster, "set", "remove", 0).stdout
        assert read_frame(original_config, names[0], work_directory / "frame") == generate_content(names[0])
        for server_index in range(3):
            run_mendfs("cluster", "kill", cluster.directory, server_index)
        load.wait_for_frames(50)
    assert load.errors == []
    names += load.acknowledged_names
    assert find_damaged_frames(cluster.mounts[1], names) == []

    cluster.stop()
    cluster.start()
    assert "3 servers are running" in run_mendfs("cluster", "up", cluster.directory).stdout
    assert find_damaged_frames(cluster.mounts[0], names) == []
    cluster.wait_for_heal()
    report = parse_report(run_on_cluster(cluster, "fsck", "--json"))
    assert (report["file_count"], report["misplaced_record_count"]) == (len(names), 0)
    wait_until(lambda: get_status(cluster)["health"] == "healthy", "health")
    status = get_status(cluster)
    assert [server["index"] for server in status["servers"]] == [3, 4, 5] and status["spares"] == []
    assert parse_report(run_on_cluster(cluster, "upgrade", "status", "--json"))["unavailable_servers"] == []
    run_on_cluster(cluster, "server", "check-stop", "--index", 3)
    assert run_on_cluster(cluster, "repair").stdout == "Repaired 0 problems.\n"
    expect_failure(cluster, "set 0 has been removed", "set", "drain", 0)


def test_set_add_precedes_the_start_of_its_servers(start_cluster, work_directory):
    cluster = start_cluster(mount_count=1)
    original_config = copy_config(cluster)
    names = publish_frames(cluster.mounts[0], "old", 50)
    servers = make_server_arguments(cluster, 3)
    run_on_cluster(cluster, "rebalance", "pause")
    assert "format server" in run_on_cluster(cluster, "set", "add", *servers).stdout
    expect_failure(cluster, "two servers have address", "set", "add", *servers)
    # A repetition with another copy of the file only writes that copy.
    run_mendfs("set", "add", "--config", original_config, *servers)
    assert original_config.read_text() == cluster.config.read_text()

    status = get_status(cluster)
    assert (status["health"], status["sets"][1]["state"]) == ("degraded", "joining")
    expect_failure(cluster, "not balanced after 1 s", "rebalance", "wait", "--timeout", 1)
    assert "set 1 gets slots once its three servers vote" in cluster.get_rebalance_status()["obstacles"]
    names += publish_frames(cluster.mounts[0], "joining", 50)
    assert shutil.disk_usage(cluster.mounts[0]).total > 0

    def run_server(index):
        selection = ["--config", cluster.config, "--index", index, "--directory", work_directory / str(index)]
        run_mendfs("format", "server", *selection)
        return run_in_background(work_directory / f"{index}.log", "server", *selection)

    with run_server(3), run_server(4), run_server(5):
        wait_until(lambda: cluster.get_rebalance_status()["slots_to_move"] == SLOT_COUNT // 2, "a plan")
        assert cluster.get_rebalance_status()["is_paused"]
        assert get_slot_counts(cluster) == {0: SLOT_COUNT, 1: 0}
        run_on_cluster(cluster, "rebalance", "resume")
        cluster.wait_for_rebalance(REBALANCE_TIMEOUT_SECONDS)
        assert get_slot_counts(cluster) == {0: SLOT_COUNT // 2, 1: SLOT_COUNT // 2}
        assert find_damaged_frames(cluster.mounts[0], names) == []
        cluster.stop()


def test_set_that_never_starts_is_taken_out_again(start_cluster):
    cluster = start_cluster(mount_count=0)
    servers = make_server_arguments(cluster, 3)
    run_on_cluster(cluster, "set", "add", *servers)
    run_on_cluster(cluster, "set", "drain", 1)
    expect_failure(cluster, "--force", "set", "remove", 1)
    run_on_cluster(cluster, "set", "remove", 1, "--force")
    assert [row["index"] for row in get_status(cluster)["sets"]] == [0]
    cluster.wait_for_rebalance(REBALANCE_TIMEOUT_SECONDS)
    # Its addresses are free, and its indexes are not.
    assert "    6    2  " in run_on_cluster(cluster, "set", "add", *servers).stdout


def test_bad_changes_are_refused_and_change_nothing(start_cluster):
    cluster = start_cluster(mount_count=0)
    text = cluster.config.read_text()
    first, second, third = make_server_arguments(cluster, 3)
    member = "{}:{}".format(*cluster.get_server_address(1))
    for expected_text, *arguments in [
        ("not a multiple of 3", "set", "add", first, second),
        ("two servers have address", "set", "add", first, second, member),
        ("two servers have address", "set", "add", first, second, second),
        ("two servers have address", "spare", "add", member),
        ("has no port", "set", "add", first, second, "localhost"),
        ("at most a third", "set", "add", f"{first}=a", f"{second}=a", f"{third}=b"),
        ("empty failure domain", "set", "add", f"{first}=", second, third),
        ("out of range", "set", "drain", 1),
        ("out of range", "set", "remove", 1),
        ("no set would be left", "set", "drain", 0),
        ("not empty", "set", "remove", 0),
    ]:
        expect_failure(cluster, expected_text, *arguments)
    run_on_cluster(cluster, "rebalance", "resume")
    cluster.wait_for_rebalance(REBALANCE_TIMEOUT_SECONDS)
    assert cluster.config.read_text() == text
    assert cluster.get_rebalance_status()["layout_version"] == 0


def test_drain_that_would_not_fit_is_refused(start_cluster):
    cluster = start_cluster(set_count=2, mount_count=1)
    cluster.stop()
    cluster.set_store_option("capacity_bytes", 128 << 20)
    cluster.start()
    content = secrets.token_bytes(1 << 20)
    free_bytes = shutil.disk_usage(cluster.mounts[0]).free
    for index in range(free_bytes * 55 // 100 // len(content)):
        (cluster.mounts[0] / str(index)).write_bytes(content)
    expect_failure(cluster, "the data would not fit: set 1 would hold", "set", "drain", 0)
    assert [row["state"] for row in cluster.get_rebalance_status()["sets"]] == ["active", "active"]


def test_added_spare_replaces_a_member_of_an_added_set(start_cluster, work_directory):
    cluster = start_cluster(mount_count=0)
    original_config = copy_config(cluster)
    run_on_cluster(cluster, "rebalance", "pause")
    cluster.add_set()
    [spare] = make_server_arguments(cluster, 1)
    assert "    6    -  " in run_on_cluster(cluster, "spare", "add", spare).stdout
    with run_in_background(work_directory / "spare.log", "server", "--config", cluster.config, "--index", 6,
                           "--directory", work_directory / "spare"):
        wait_until(lambda: get_status(cluster)["free_spare_count"] == 1, "a free spare")
        run_mendfs("server", "replace", "--config", original_config, "--index", 4)
        run_mendfs("heal", "wait", "--config", original_config)
        assert [server["index"] for server in get_status(cluster)["servers"]] == [0, 1, 2, 3, 6, 5]
        run_mendfs("set", "drain", "--config", original_config, 1)
        run_mendfs("set", "remove", "--config", original_config, 1)
        assert [server["index"] for server in get_status(cluster)["servers"]] == [0, 1, 2]
        wait_until(lambda: [(row["index"], row["state"]) for row in get_status(cluster)["spares"]]
                   == [(4, "spare")], "the replaced server is the only spare")


def test_cluster_of_the_last_release_grows(work_directory):
    run_command("tar", "--extract", "--file", RELEASED_FIXTURE, "--directory", work_directory)
    for key_name in ("client.key", "admin.key"):
        (work_directory / key_name).touch(0o600)
        (work_directory / key_name).write_text(secrets.token_hex(32))
    cluster = Cluster(work_directory, set_count=3)
    # Another test may use the fixture's address at the same time.
    host = "127.{}.{}.{}".format(*(1 + secrets.randbelow(254) for _ in range(3)))
    cluster.config.write_text(cluster.config.read_text().replace(cluster.get_server_address(0)[0], host))
    for server_index in range(10):
        run_mendfs("server", "adopt", "--config", cluster.config, "--index", server_index, "--set-count", 3)
    with cluster:
        wait_until(lambda: sum("mendfs repair" in note for note in get_status(cluster)["notes"]) == 3,
                   "each set awaits `repair`")
        run_on_cluster(cluster, "repair")
        cluster.add_set()
        # The open files of the fixture's killed clients delay the release of their slots for minutes.
        wait_until(lambda: get_slot_counts(cluster) == dict.fromkeys(range(4), SLOT_COUNT // 4),
                   "equal shares", timeout_seconds=REBALANCE_TIMEOUT_SECONDS, interval_seconds=0.5)
        assert [server["index"] for server in get_status(cluster)["servers"][9:]] == [10, 11, 12]
        check_tree(cluster.mounts[0])
        check_missed_files(cluster.mounts[0] / "missed")
        cluster.check_consistency()
    assert cluster.find_crashes() == []
