"""Bytes that change in transit cost a retry, and are never stored or returned."""

import random
import shutil

import pytest

from corrupting_proxy import run_proxies
from local_cluster import run_mendfs, wait_until
from operator_support import get_status, run_in_background

MARKER = b"FRAME-PAYLOAD"
CONTENT = (MARKER + b" ").decode() * 20000


class MarkerFlipper:
    """Inverts one bit of MARKER in one direction, in at most flip_limit reads."""

    def __init__(self, flips_requests, flip_limit):
        self.flips_requests = flips_requests
        self.flip_limit = flip_limit
        self.flip_count = 0

    def __call__(self, data, is_request):
        if is_request != self.flips_requests or MARKER not in data or self.flip_count >= self.flip_limit:
            return data
        self.flip_count += 1
        return data.replace(MARKER, b"G" + MARKER[1:], 1)


def put_text(config, directory, path, text):
    (directory / "source").write_text(text)
    run_mendfs("put", "--config", config, directory / "source", path)


def get_text(config, path):
    return run_mendfs("get", "--config", config, path, "-").stdout


def check_every_copy(cluster, contents):
    """A copy that differs on one server would be read by half of the calls in two of the three phases."""
    cluster.check_consistency()
    for server_index in range(3):
        with cluster.kill_temporarily(server_index):
            for path, content in contents.items():
                assert all(get_text(cluster.config, path) == content for _ in range(5)), path


@pytest.mark.parametrize("server_indexes, flip_limit", [([0], 1), ([0], 10**9), ([0, 1, 2], 4)])
def test_flipped_request_is_not_stored(start_cluster, work_directory, server_indexes, flip_limit):
    cluster = start_cluster(mount_count=0)
    flipper = MarkerFlipper(True, flip_limit)
    with run_proxies(cluster, server_indexes, flipper) as config:
        def has_counted_corruption():
            put_text(config, work_directory, "/frame", CONTENT)
            put_text(config, work_directory, f"/{MARKER.decode()}", "flipped name")
            return any(server.get("corrupt_message_count") for server in get_status(cluster)["servers"])

        wait_until(has_counted_corruption, "a server counts a corrupt message", timeout_seconds=20)
    assert any("wrong checksum" in text for text in cluster.read_logs().values())
    assert run_mendfs("ls", "--config", cluster.config, "/").stdout.split() == [MARKER.decode(), "frame"]
    check_every_copy(cluster, {"/frame": CONTENT})


@pytest.mark.parametrize("server_indexes, flip_limit", [([0, 1], 10**9), ([0, 1, 2], 4)])
def test_flipped_reply_is_not_returned(start_cluster, work_directory, server_indexes, flip_limit):
    cluster = start_cluster(mount_count=0)
    put_text(cluster.config, work_directory, "/frame", CONTENT)
    cluster.wait_for_heal()
    flipper = MarkerFlipper(False, flip_limit)
    with run_proxies(cluster, server_indexes, flipper) as config:
        assert all(get_text(config, "/frame") == CONTENT for _ in range(20))
    assert flipper.flip_count > 0


def test_flipped_repair_is_not_stored(start_cluster, work_directory):
    cluster = start_cluster(mount_count=0)
    contents = {"/large": CONTENT, "/small": CONTENT[:1000]}
    with cluster.kill_temporarily(2):
        for path, content in contents.items():
            put_text(cluster.config, work_directory, path, content)
        flipper = MarkerFlipper(False, 6)
        with run_proxies(cluster, [0, 1], flipper) as config, run_in_background(
                work_directory / "server.log", "server", "--config", config, "--index", 2):
            cluster.wait_for_heal()
            assert flipper.flip_count > 0 and get_status(cluster)["servers"][2]["corrupt_message_count"] > 0
    check_every_copy(cluster, contents)


@pytest.mark.parametrize("command", [["heal", "wait"], ["fsck"], ["ls", "/"]])
def test_flipped_handshake_is_not_taken_for_a_wrong_key(start_cluster, command):
    cluster = start_cluster(mount_count=0)
    flips = iter(range(3))

    def flip_key_proof(data, _is_request):
        """The proof ends the first TLS record, which also has the key's identity."""
        if b"mendfs/" not in data or next(flips, None) is None:
            return data
        return data[:-1] + bytes([data[-1] ^ 1])

    with run_proxies(cluster, [0], flip_key_proof) as config:
        run_mendfs(*command, "--config", config)


@pytest.mark.parametrize("encryption", ["false", "true"])
def test_random_mutations_change_no_result(start_cluster, work_directory, encryption):
    cluster = start_cluster(mount_count=0)
    generator = random.Random(1)
    mutation_offsets = []

    def mutate(data, _is_request):
        if generator.random() > 0.02:
            return data
        # Frame and message headers are a small part of the bytes, so half of the mutations aim at them.
        offset = generator.randrange(min(len(data), generator.choice([24, len(data)])))
        mutation_offsets.append(offset)
        return data[:offset] + bytes([data[offset] ^ generator.randrange(1, 256)]) + data[offset + 1:]

    contents = {f"{index}.exr": generator.randbytes(generator.choice([1, 4096, 100_000]))
                for index in range(150)}
    source = work_directory / "source"
    source.mkdir()
    for name, content in contents.items():
        (source / name).write_bytes(content)
    with run_proxies(cluster, range(3), mutate) as config:
        config.write_text(config.read_text().replace("encryption = false", f"encryption = {encryption}"))
        round_count = 0
        while len(mutation_offsets) < 50:
            round_count += 1
            run_mendfs("put", "--config", config, "-r", source, f"/{round_count}")
            run_mendfs("get", "--config", config, "-r", f"/{round_count}", work_directory / "copy")
            assert {path.name: path.read_bytes() for path in (work_directory / "copy").iterdir()} == contents
            shutil.rmtree(work_directory / "copy")
    cluster.check_consistency()
