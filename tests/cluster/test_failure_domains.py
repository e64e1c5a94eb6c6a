"""No command puts two members of a set into one failure domain, and a rewritten file keeps its meaning."""

import re
import tomllib

import pytest

from local_cluster import run_mendfs, wait_until
from operator_support import expect_failure, get_status, run_on_cluster


def set_domains(cluster, domains):
    """Restarts the cluster."""
    cluster.stop()
    text = cluster.config.read_text()
    for index, domain in enumerate(domains):
        address = '"%s:%d"' % cluster.get_server_address(index)
        separator = ", " if index < cluster.server_count else "\n"
        text = text.replace(address, f'{address}{separator}failure_domain = "{domain}"')
    cluster.config.write_text(text)
    cluster.start()
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 1, "a free spare")


def make_new_address(cluster):
    return f"{cluster.get_server_address(0)[0]}:21999"


@pytest.mark.parametrize("servers", [
    ["store-01:7000", "Store-01:7001", "store-01.:7002"],
    ["a:7000=rack-1\r", "b:7000=rack-2\r", "c:7000=rack-2"],
    ["a:7000=rack-1\r", "b:7000=rack-2", "c:7000=rack-3"],
    ["a:7000=rack-1", "b:7000=Rack-1 ", "c:7000=rack-2"],
    ["a:7000=", "b:7000=rack-1", "c:7000=rack-2"],
    ["a:7000=rack-1", "a:7001", "c:7000=rack-2"]])
def test_format_refuses_two_spellings_of_a_domain(work_directory, servers):
    result = run_mendfs("format", "cluster", work_directory, *servers, check=False)
    assert result.returncode == 1 and re.search("failure.domain", result.stderr), result


def test_spare_gets_the_domain_of_its_host(work_directory):
    run_mendfs("format", "cluster", work_directory, "--spare", "a:7001", "a:7000=x", "b:7000=y", "c:7000=z")
    assert tomllib.loads((work_directory / "cluster.toml").read_text())["spares"][0]["failure_domain"] == "x"


def test_format_server_refuses_a_domain_that_is_inherited_from_the_host(work_directory):
    run_mendfs("format", "cluster", work_directory, "a:7000=x", "a:7001=y", "c:7000=z")
    config = work_directory / "cluster.toml"
    config.write_text(config.read_text().replace(', failure_domain = "y"', ""))
    for index, server in enumerate(tomllib.loads(config.read_text())["sets"][0]["servers"]):
        result = run_mendfs("format", "server", "--config", config, "--index", index,
                            "--directory", work_directory / str(index), check=False)
        if server["address"] == "c:7000":
            assert result.returncode == 0, result
        else:
            assert result.returncode == 1 and 'one set are in failure_domain "x"' in result.stderr, result


def test_replacements_compare_with_the_current_members(start_with_spares):
    cluster = start_with_spares(1, 900, mount_count=0)
    set_domains(cluster, ["rack0", "rack1", "rack2", "Rack2"])
    expect_failure(cluster, "same failure domain", "server", "replace", "--index", 1)
    run_on_cluster(cluster, "server", "replace", "--index", 2)
    cluster.wait_for_heal()
    cluster.control_server("kill", 3)
    config_text = cluster.config.read_text()
    expect_failure(cluster, "server 0 of set 0 is in the same", "server", "replace", "--index", 3,
                   "--address", make_new_address(cluster), "--failure-domain", "RACK0")
    assert cluster.config.read_text() == config_text

    cluster.config.write_text(config_text.replace("Rack2", "rack0"))
    cluster.control_server("start", 3)
    cluster.wait_for_heal()
    assert 'servers 3 and 0 of set 0 are both in failure domain "rack0"' in get_status(cluster)["notes"]


def test_move_keeps_absolute_paths_and_a_symbolic_link(start_cluster):
    cluster = start_cluster(1, 0)
    directory_field = f'directory = "{cluster.get_server_directory(0)}"'
    target = cluster.directory / "managed.toml"
    target.write_text(cluster.config.read_text().replace('directory = "servers/0"', directory_field))
    cluster.config.unlink()
    cluster.config.symlink_to(target)
    cluster.control_server("kill", 1)
    address = make_new_address(cluster)
    run_on_cluster(cluster, "server", "replace", "--index", 1, "--address", address)
    assert cluster.config.is_symlink()
    assert all(text in target.read_text() for text in (address, directory_field, 'directory = "servers/2"'))


def test_move_ignores_the_domain_of_a_former_peer(start_with_spares):
    cluster = start_with_spares(1, 900, mount_count=0)
    set_domains(cluster, ["rack0", "rack1", "rack2", "rack3"])
    run_on_cluster(cluster, "server", "replace", "--index", 2)
    cluster.wait_for_heal()
    cluster.control_server("kill", 1)
    move = ["server", "replace", "--index", 1, "--address", make_new_address(cluster), "--failure-domain"]
    expect_failure(cluster, "server 3 of set 0 is in the same", *move, "rack3")
    run_on_cluster(cluster, *move, "rack2")
    cluster.control_server("start", 1)
    cluster.wait_for_heal()
    assert not any("failure domain" in note for note in get_status(cluster)["notes"])
    expect_failure(cluster, 'two servers of one set are in failure_domain "rack2"', "format", "server",
                   "--index", 1, "--directory", cluster.directory / "new")
