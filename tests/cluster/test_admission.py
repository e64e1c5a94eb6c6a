"""A server that cannot prove its log complete waits for its peers, or for `mendfs server replace`."""

import errno
import shutil
import uuid

import pytest

from frames import PublishLoad, find_damaged_frames
from local_cluster import MENDFS_BINARY, get_error_code, kill_processes, run_command, wait_until
from operator_support import end_wait_for_server, expect_failure, get_status, run_on_cluster, wait_for_states
from store_files import find_volatile_watermark

REPLACE_SERVER_1 = ("server", "replace", "--index", 1, "--accept-data-loss")


def start_in_new_boot(cluster, *server_indexes):
    """The servers see another boot id, so their volatile watermarks do not count."""
    path = cluster.directory / f"boot-{uuid.uuid4()}"
    path.write_text(path.name)
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    cluster.control_server("start", *server_indexes,
                           command_prefix=["unshare", "--mount", "sh", "-c", script, path])


def copy_store(source, destination):
    """Existing files keep their identities, as in a rollback at block level."""
    run_command("rsync", "-a", "--inplace", "--ignore-times", "--delete", f"{source}/", destination)


def write_frame(path, content):
    wait_until(lambda: get_error_code(lambda: path.write_bytes(content)) == 0, "a write")


def read_frame(path):
    wait_until(lambda: get_error_code(path.read_bytes) == 0, "a read")
    return path.read_bytes()


def lose_write_on_server_0(cluster, restores_shutdown=False):
    """Stops all servers. Only server 1 has the content "new" of the returned file."""
    frame, image = cluster.mounts[0] / "frame", cluster.directory / "image"
    store = cluster.get_server_directory(0) / "mendfs-store"
    frame.write_bytes(b"old")
    cluster.wait_for_heal()
    cluster.control_server("kill", 2)
    if restores_shutdown:
        cluster.terminate_server(0)
    else:
        cluster.control_server("kill", 0)
    copy_store(store, image)
    cluster.control_server("start", 0)
    write_frame(frame, b"new")
    volatile_watermark = find_volatile_watermark(cluster, 0)
    cluster.control_server("kill", 0, 1)
    copy_store(image, store)
    volatile_watermark.unlink()
    return frame


def wait_for_advice(cluster):
    def find_advice():
        return [text for text in get_status(cluster)["problems"] if text.startswith("start server 1")]

    wait_until(find_advice, "the advice of status")
    assert "`mendfs server replace --index 1 --accept-data-loss`" in find_advice()[0]
    assert "is then missing" in find_advice()[0]


def cut_power_without_server_1(cluster):
    """Returns a file with the content "new", once servers 0 and 2 both wait."""
    frame = cluster.mounts[0] / "frame"
    frame.write_bytes(b"new")
    cluster.control_server("kill", 0, 1, 2)
    start_in_new_boot(cluster, 0, 2)
    wait_until(lambda: "server 0 and server 2 cannot prove" in str(get_status(cluster)), "both waits")
    wait_for_states(cluster, "starting", "unreachable", "starting")
    return frame


@pytest.mark.parametrize("fault", ["power cut", "container restart", "rollback to a shutdown"])
def test_server_that_lost_a_write_waits_for_the_other_holder(cluster, fault):
    frame = lose_write_on_server_0(cluster, restores_shutdown=fault == "rollback to a shutdown")
    if fault == "container restart":
        (cluster.get_server_directory(0) / "mendfs-store/watermark").read_bytes()
        cluster.control_server("start", 0)
    else:
        start_in_new_boot(cluster, 0)
    cluster.control_server("start", 2)
    wait_for_advice(cluster)
    assert get_error_code(frame.read_bytes) != 0
    wait_for_states(cluster, "starting", "unreachable", "voting")
    cluster.check_consistency()
    assert read_frame(frame) == b"new"


def test_server_replace_ends_the_wait_and_erases_no_store(start_with_spares):
    cluster = start_with_spares(1, 900)
    frame = lose_write_on_server_0(cluster)
    start_in_new_boot(cluster, 0, 2)
    wait_for_advice(cluster)
    output = run_on_cluster(cluster, *REPLACE_SERVER_1).stdout
    assert "are missing now" in output and "keeps its store" in output
    wait_for_states(cluster, "voting", "unreachable", "voting")
    assert read_frame(frame) == b"old"
    cluster.check_consistency()
    wait_until(lambda: read_frame(frame) == b"new", "the write of server 1")


def test_server_replace_takes_a_spare_while_both_peers_are_starting(start_with_spares):
    cluster = start_with_spares(1, 900)
    frame = cut_power_without_server_1(cluster)
    assert "Server 3 has replaced server 1" in run_on_cluster(cluster, *REPLACE_SERVER_1, "--spare", 3).stdout
    cluster.wait_for_heal()
    assert read_frame(frame) == b"new"


def test_server_replace_moves_a_server_while_both_peers_are_starting(cluster):
    frame = cut_power_without_server_1(cluster)
    _, port = cluster.get_server_address(1)
    run_on_cluster(cluster, *REPLACE_SERVER_1, "--address", f"127.0.0.77:{port}")
    cluster.control_server("wipe", 1)
    cluster.check_consistency()
    assert read_frame(frame) == b"new"


def test_server_replace_refuses_while_a_second_server_is_silent(cluster):
    cut_power_without_server_1(cluster)
    cluster.control_server("kill", 2)
    expect_failure(cluster, "set 0 needs server 1, because server 2 is unreachable", *REPLACE_SERVER_1)


def test_power_cut_of_all_servers_under_load_needs_no_operator(cluster):
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", thread_count=16):
        load.wait_for_frames(200)
        kill_processes(cluster.list_process_ids())
    start_in_new_boot(cluster, 0, 1, 2)
    cluster.start()
    assert find_damaged_frames(cluster.mounts[0], load.acknowledged_names) == []
    cluster.check_consistency()


def test_server_with_a_dead_disk_ends_the_wait(cluster):
    frame = cut_power_without_server_1(cluster)
    cluster.control_server("start", 1, command_prefix=[
        "env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_read.so')}",
        f"FAIL_READS_WHILE_EXISTS={cluster.config}", f"READ_ERROR_CODE={errno.EIO}"])
    wait_for_states(cluster, "voting", "damaged", "voting")
    assert read_frame(frame) == b"new"
    cluster.control_server("kill", 1)


def test_trusted_flushes_need_one_peer_after_a_power_cut(cluster):
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("[store]\n", "[store]\ntrust_disk_flushes = true\n"))
    frame = cluster.mounts[0] / "frame"
    frame.write_bytes(b"new")
    cluster.control_server("kill", 0, 1, 2)
    start_in_new_boot(cluster, 0, 2)
    assert read_frame(frame) == b"new"


@pytest.mark.parametrize("dead_index", [1, 2])
def test_reboot_and_crash_work_beside_a_dead_peer(cluster, dead_index):
    frame = cluster.mounts[0] / "frame"
    cluster.control_server("kill", dead_index)
    with cluster.kill_temporarily(0):
        pass
    write_frame(frame, b"new")
    cluster.terminate_server(0)
    start_in_new_boot(cluster, 0)
    assert read_frame(frame) == b"new"


@pytest.mark.parametrize("is_holder_late", [False, True])
def test_holder_restores_a_write_after_a_rollback_beside_a_skipped_witness(cluster, is_holder_late):
    frame, image = cluster.mounts[0] / "frame", cluster.directory / "image"
    store = cluster.get_server_directory(0) / "mendfs-store"
    frame.write_bytes(b"old")
    cluster.wait_for_heal()
    cluster.control_server("kill", 2)
    cluster.terminate_server(0)
    cluster.control_server("kill", 1)
    copy_store(store, image)
    cluster.control_server("start", 0, 2)
    end_wait_for_server(cluster, 1)
    write_frame(frame, b"new")
    cluster.control_server("kill", 0, 2)
    copy_store(image, store)
    if not is_holder_late:
        cluster.control_server("start", 1, 2)
        wait_for_states(cluster, "unreachable", "voting", "voting")
    start_in_new_boot(cluster, 0)
    if is_holder_late:
        cluster.control_server("start", 1)
        wait_for_states(cluster, "voting", "voting", "unreachable")
        cluster.control_server("start", 2)
        wait_until(lambda: "server 0 was rolled back" in str(get_status(cluster)["notes"]), "the report")
    cluster.wait_for_heal()
    assert read_frame(frame) == b"new"
    run_on_cluster(cluster, "repair")
    wait_until(lambda: "rolled back" not in str(get_status(cluster)["notes"]), "the end of the report")


def test_server_reports_a_disk_that_is_not_mounted(cluster):
    directory, table = cluster.get_server_directory(1), cluster.directory / "fstab"
    cluster.control_server("kill", 1)
    shutil.rmtree(directory / "mendfs-store")
    table.write_text(f"LABEL=absent {directory} ext4 nofail 0 2\n")
    script = 'mount --bind "$0" /etc/fstab && exec "$@"'
    cluster.control_server("start", 1, command_prefix=["unshare", "--mount", "sh", "-c", script, table])
    wait_until(lambda: "its disk is dead" in str(get_status(cluster)["problems"]), "the dead disk")
    assert not (directory / "mendfs-store").exists()
    cluster.control_server("kill", 1)
