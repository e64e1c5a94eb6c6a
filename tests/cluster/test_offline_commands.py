"""`server adopt`, `server recover` and `server recover-keys` on the directory of a stopped server."""

import errno
import hashlib
import itertools
import os
import shutil
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from frames import publish_frames
from local_cluster import MENDFS_BINARY, parse_report, run_command, run_mendfs, run_until_exit, wait_until
from operator_support import (back_up, end_any_wait_for_server, expect_failure, get_status,
                              make_recover_command, recover_from, run_in_background, run_on_cluster,
                              wait_for_states)
from store_files import get_store_path, read_server_log, write_zeros

SERVER_USER_ID = 65534


def describe_files(directory):
    return {path: (path.stat().st_mtime_ns, path.is_file() and hashlib.sha256(path.read_bytes()).digest())
            for path in directory.rglob("*")}


def locate(cluster, path):
    return parse_report(run_on_cluster(cluster, "locate", path, "--json"))


def choose_path(cluster, prefix, set_index):
    for path in (f"{prefix}{number}" for number in itertools.count()):
        report = parse_report(run_on_cluster(cluster, "locate", path, "--json", check=False))
        if report["entry"]["set"] == set_index:
            return path


def restore(cluster, server_indexes, backup_directory):
    with cluster.kill_temporarily(*server_indexes):
        for index in server_indexes:
            shutil.rmtree(cluster.get_server_directory(index))
            run_command("cp", "-a", backup_directory / f"backup{index}", cluster.get_server_directory(index))
            run_on_cluster(cluster, "server", "adopt", "--index", index, "--set-count", cluster.set_count)
    cluster.wait_for_heal()


def test_dry_runs_write_nothing(start_cluster):
    cluster = start_cluster(1, 0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2)
    files = describe_files(cluster.get_server_directory(0))
    assert "0 lost keys" in run_on_cluster(cluster, "server", "recover-keys", "--index", 0).stdout
    output = expect_failure(cluster, "nothing was changed", "server", "recover", "--index", 0)
    assert "Server 0 holds" in output and " 0 records" not in output
    assert describe_files(cluster.get_server_directory(0)) == files


def test_recover_restores_a_table_footer_except_in_a_dry_run(start_cluster):
    cluster = start_cluster(1, 0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    cluster.stop()
    cluster.control_server("wipe", 1, 2)
    path = get_store_path(cluster, 0, "index/*.sst")
    write_zeros(path, path.stat().st_size - 1, 1)
    files = describe_files(cluster.get_server_directory(0))
    assert "0 lost keys" in run_on_cluster(cluster, "server", "recover-keys", "--index", 0).stdout
    assert "Server 0 holds" in expect_failure(cluster, "nothing was changed", "server", "recover",
                                              "--index", 0)
    assert describe_files(cluster.get_server_directory(0)) == files
    recover_from(cluster, 0, 1, 2)
    cluster.start()
    assert run_on_cluster(cluster, "get", "/file", "-").stdout == cluster.config.read_text()


def test_dry_runs_restore_an_unreadable_log_block(start_cluster):
    cluster = start_cluster(1, 0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2)
    files = describe_files(cluster.get_server_directory(0))
    for command in ("recover-keys", "recover"):
        arguments = [MENDFS_BINARY, "server", command, "--config", cluster.config, "--index", 0]
        expected = run_command(*arguments, check=False)
        result = run_command("env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_read.so')}",
                             f"UNREADABLE_FILE={get_store_path(cluster, 0, 'segments/*')}",
                             "UNREADABLE_OFFSET=8192", f"READ_ERROR_CODE={errno.EIO}", *arguments,
                             check=False)
        assert "restoring the block at offset 8192" in result.stderr, result
        assert (result.returncode, result.stdout) == (expected.returncode, expected.stdout), result
    assert describe_files(cluster.get_server_directory(0)) == files


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_commands_of_root_leave_the_files_to_their_owner(start_cluster):
    def list_owners():
        return {(path.stat().st_uid, path.stat().st_gid) for path in directory.rglob("*")}

    cluster = start_cluster(1, 0)
    cluster.stop()
    directory = cluster.get_server_directory(0)
    run_command("chown", "-R", f"{SERVER_USER_ID}:{SERVER_USER_ID}", directory)
    directory.parent.chmod(0o700)
    for arguments in (["server", "adopt", "--index", 0, "--set-count", 1], make_recover_command(0, 1, 2)):
        run_on_cluster(cluster, *arguments)
        assert list_owners() == {(SERVER_USER_ID, SERVER_USER_ID)}, arguments
    expect_failure(cluster, "cannot format", "format", "server", "--index", 0)
    cluster.control_server("wipe", 1, 2)
    cluster.start()
    cluster.stop()
    assert list_owners() == {(SERVER_USER_ID, SERVER_USER_ID)}


def test_free_spare_can_be_adopted(start_with_spares):
    cluster = start_with_spares(1, 900, mount_count=0)
    cluster.stop()
    assert "Adopted" in run_on_cluster(cluster, "server", "adopt", "--index", 3, "--set-count", 1).stdout


def test_adopted_backup_hands_out_no_file_id_twice(start_cluster, work_directory):
    def draw_serial_numbers():
        """Each command reserves a block of ids from one of 256 allocators."""
        for _ in range(50):
            run_on_cluster(cluster, "put", cluster.config, "/file")
            yield locate(cluster, "/file")["file_id"] >> 17

    cluster = start_cluster(1, 0)
    back_up(cluster, range(3), work_directory)
    lost_numbers = set(draw_serial_numbers())
    restore(cluster, range(3), work_directory)
    assert lost_numbers.isdisjoint(draw_serial_numbers())


@pytest.mark.unrecoverable
def test_adopted_backup_keeps_moves_in_order(start_cluster, work_directory):
    def make_directory_on_second_set(prefix):
        for path in (f"/{prefix}{number}" for number in itertools.count()):
            os.mkdir(f"{cluster.mounts[0]}{path}")
            if locate(cluster, path)["data"]["set"] == 1:
                return path

    cluster = start_cluster(2, 1)
    shot, show = map(make_directory_on_second_set, ["shot", "show"])
    cluster.stop()
    cluster.mounts.clear()
    cluster.start()
    back_up(cluster, range(3), work_directory)
    for _ in range(5):
        run_on_cluster(cluster, "mv", shot, show + shot)
        run_on_cluster(cluster, "mv", show + shot, shot)
    restore(cluster, range(3), work_directory)
    run_on_cluster(cluster, "mv", shot, show + shot)
    expect_failure(cluster, "Invalid argument", "mv", show, f"{show}{shot}/inner")


def test_repair_removes_no_name_that_it_cannot_report(start_cluster):
    cluster = start_cluster(2, 1)
    cluster.wait_for_heal()
    cluster.control_server("kill", 3)
    publish_frames(cluster.mounts[0], "frame", 40)
    cluster.stop()
    cluster.control_server("wipe", 4, 5)
    recover_from(cluster, 3, 4, 5)
    cluster.start()
    names = run_on_cluster(cluster, "ls").stdout
    result = run_command("sh", "-c", '"$0" repair --config "$1" > /dev/full', MENDFS_BINARY, cluster.config,
                         check=False)
    assert result.returncode == 1 and run_on_cluster(cluster, "ls").stdout == names
    assert any("until `mendfs repair` has run" in note for note in get_status(cluster)["notes"])
    assert "the file is lost" in run_on_cluster(cluster, "repair").stdout
    assert not any("mendfs repair" in note for note in get_status(cluster)["notes"])


def give_peers_new_addresses(cluster, work_directory):
    """Leaves /file, and all servers stopped. Returns the old configuration."""
    old_config = shutil.copy(cluster.config, cluster.directory / "old.toml")
    run_on_cluster(cluster, "put", old_config, "/file")
    cluster.wait_for_heal()
    cluster.stop()
    for index in (1, 2):
        cluster.get_server_directory(index).rename(work_directory / f"old{index}")
        host, port = cluster.get_server_address(index)
        cluster.config.write_text(cluster.config.read_text().replace(f":{port}", f":{port + 1000}"))
    return old_config


def recover_at_new_addresses(cluster, work_directory):
    """Deletes /file after the recovery. Returns the old configuration."""
    old_config = give_peers_new_addresses(cluster, work_directory)
    recover_from(cluster, 0, 1, 2)
    cluster.start()
    run_on_cluster(cluster, "rm", "/file")
    return old_config


@contextmanager
def run_old_replicas(old_config, work_directory):
    with ExitStack() as stack:
        log_paths = [work_directory / f"old{index}.log" for index in (1, 2)]
        processes = [
            stack.enter_context(run_in_background(path, "server", "--config", old_config, "--index", index,
                                                  "--directory", work_directory / f"old{index}"))
            for index, path in enumerate(log_paths, 1)]
        wait_until(lambda: all("listens on" in path.read_text() for path in log_paths), "the old servers")
        yield processes


def can_read_file(config):
    return any(run_mendfs("get", "--config", config, "/file", "-", check=False).stdout for _ in range(3))


def test_old_replicas_form_no_second_set(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    old_config = recover_at_new_addresses(cluster, work_directory)
    cluster.control_server("kill", 0)
    with run_old_replicas(old_config, work_directory) as processes:
        wait_until(lambda: all(process.poll() == 1 for process in processes), "the old servers exit")
        assert not can_read_file(old_config)


def test_another_set_stops_old_replicas(start_cluster, work_directory):
    def has_stored_recovery(server_index):
        return "will stop the lost replicas of set 0" in read_server_log(cluster, server_index)

    cluster = start_cluster(2, 0)
    old_config = recover_at_new_addresses(cluster, work_directory)
    wait_until(lambda: any(map(has_stored_recovery, (3, 4, 5))), "set 1 knows of the recovery")
    with cluster.kill_temporarily(0, 1, 2), run_old_replicas(old_config, work_directory) as processes:
        wait_until(lambda: all(process.poll() == 1 for process in processes), "the old servers exit")
        assert not can_read_file(old_config)


def test_isolated_old_replicas_form_no_second_set(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    old_addresses = ["{}:{}".format(*cluster.get_server_address(index)) for index in (1, 2)]
    old_config = give_peers_new_addresses(cluster, work_directory)
    files = describe_files(cluster.get_server_directory(0))
    # The answers at the new addresses prove nothing about the old ones.
    cluster.control_server("start", 1, 2)
    wait_for_states(cluster, "unreachable", "rebuilding", "rebuilding")
    expect_failure(cluster, f"from server 1 at {old_addresses[0]}, server 2 at {old_addresses[1]};",
                   *make_recover_command(0))
    expect_failure(cluster, f"from server 2 at {old_addresses[1]};", *make_recover_command(0, 1))
    assert "add --destroyed-server 1 --destroyed-server 2" in expect_failure(
        cluster, "nothing was changed", "server", "recover", "--index", 0)
    with run_old_replicas(old_config, work_directory):
        expect_failure(cluster, "has a usable replica", *make_recover_command(0, 1, 2))
        end_any_wait_for_server(old_config, 0)  # Their witness.
        wait_until(lambda: can_read_file(old_config), "the old servers are the only set")
    assert describe_files(cluster.get_server_directory(0)) == files
    for index in (1, 2):
        shutil.rmtree(work_directory / f"old{index}")
    with run_old_replicas(old_config, work_directory):
        recover_from(cluster, 0)
    cluster.start()
    assert run_on_cluster(cluster, "get", "/file", "-").stdout == old_config.read_text()


def test_recover_needs_an_answer_from_each_spare(start_with_spares):
    cluster = start_with_spares(2, 100000, mount_count=0)
    cluster.stop()
    cluster.control_server("wipe", 1, 2)
    expect_failure(cluster, "add --destroyed-server 3 --destroyed-server 4", *make_recover_command(0, 1, 2))
    expect_failure(cluster, "names the survivor", *make_recover_command(0, 0))
    expect_failure(cluster, "server index 5 is out of range", *make_recover_command(0, 5))
    cluster.control_server("start", 1, 2, 3, 4)
    wait_for_states(cluster, "unreachable", "rebuilding", "rebuilding")
    wait_until(lambda: run_on_cluster(cluster, *make_recover_command(0), check=False).returncode == 0,
               "the recovery")
    cluster.start()


def test_repair_links_a_directory_cycle(start_cluster, tmp_path):
    cluster = start_cluster(2, 0)
    outer_path = choose_path(cluster, "/old", 1)
    run_on_cluster(cluster, "put", "-r", tmp_path, outer_path)
    inner_path = choose_path(cluster, f"{outer_path}/new", 0)
    run_on_cluster(cluster, "put", "-r", tmp_path, inner_path)
    run_on_cluster(cluster, "put", cluster.config, f"{outer_path}/file")
    inner_id = locate(cluster, inner_path)["file_id"]
    moved_path = choose_path(cluster, "/new", 0)
    backup_name = os.path.basename(choose_path(cluster, f"{inner_path}/backup", 1))
    cluster.wait_for_heal()
    cluster.control_server("kill", 0)
    run_on_cluster(cluster, "mv", inner_path, moved_path)
    run_on_cluster(cluster, "mv", outer_path, f"{moved_path}/{backup_name}")
    cluster.stop()
    cluster.control_server("wipe", 1, 2)
    recover_from(cluster, 0, 1, 2)
    cluster.start()
    assert "inside itself" in run_on_cluster(cluster, "repair").stdout
    content = run_on_cluster(cluster, "get", f"/lost+found/{inner_id}/{backup_name}/file", "-").stdout
    assert content == cluster.config.read_text()
    run_on_cluster(cluster, "fsck")


def test_repair_does_not_skip_an_unnamed_file_that_is_being_written(start_cluster):
    def append_lines(stop_event):
        while not stop_event.is_set():
            log.write(b"line\n")

    cluster = start_cluster(2, 1)
    old_path, path = choose_path(cluster, "/old", 1), choose_path(cluster, "/log", 0)
    Path(f"{cluster.mounts[0]}{old_path}").write_bytes(b"line\n")
    file_id = locate(cluster, old_path)["file_id"]
    cluster.wait_for_heal()
    cluster.control_server("kill", 0)
    run_on_cluster(cluster, "mv", old_path, path)
    with open(f"{cluster.mounts[0]}{path}", "ab", buffering=0) as log:
        with cluster.kill_temporarily(1, 2):
            cluster.control_server("wipe", 1, 2)
            recover_from(cluster, 0, 1, 2)
            cluster.control_server("start", 0)
        cluster.wait_for_heal()
        with run_until_exit([append_lines]):
            assert f"inode {file_id}: the 1 links" in run_on_cluster(cluster, "fsck", check=False).stdout
            result = run_on_cluster(cluster, "repair", check=False)
        size = log.tell()
    if result.returncode != 0:
        assert f"found no name of inode {file_id}" in result.stderr, result
        assert any("until `mendfs repair` has run" in note for note in get_status(cluster)["notes"])
        run_on_cluster(cluster, "repair")
    assert run_on_cluster(cluster, "get", f"/lost+found/{file_id}", "-").stdout == "line\n" * (size // 5)


def test_set_that_is_restored_to_an_older_epoch_gets_spares(start_with_spares, work_directory):
    def replace_member(spare_index):
        command = ["server", "replace", "--index", 2, "--spare", spare_index]
        wait_until(lambda: run_on_cluster(cluster, *command, check=False).returncode == 0,
                   f"server {spare_index} replaces server 2")
        cluster.wait_for_heal()
        wait_until(lambda: get_status(cluster)["free_spare_count"] == 2, "server 2 is a spare")

    cluster = start_with_spares(2, 900, mount_count=0, set_count=2)
    back_up(cluster, range(3), work_directory)
    replace_member(6)
    # The next spare keeps running, so it knows the epoch that the restoration loses.
    for lost_index, spare_index in [(6, 7), (7, 6)]:
        with cluster.kill_temporarily(lost_index):
            cluster.control_server("wipe", lost_index)
            restore(cluster, range(3), work_directory)
        replace_member(spare_index)
