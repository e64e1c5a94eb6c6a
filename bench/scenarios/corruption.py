"""One server's blobs, log and index rot, its files are deleted, and its syncs fail."""

import mmap
import os
import random
import re
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from frames import find_damaged_frames, publish_frames
from local_cluster import MENDFS_BINARY, wait_until
from scenario import MIB, Scenario
from sparse_file import CONTENT_POOL
from store_files import delete_redundancy

VICTIM = 2
DETECTION_TIMEOUT_SECONDS = 300
MARKER_BYTES = 64
# In a blob of 64 KiB. The parity on the server's own disk would restore a single block.
BLOB_DAMAGE_OFFSETS = range(0, 48 << 10, 4096)


def invert_byte(path: Path, offset: int) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xff]), offset)
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Damage:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.cluster = scenario.cluster
        self.directory = self.cluster.mounts[0] / "frames"
        self.directory.mkdir()
        self.names = publish_frames(self.directory, "frame", scenario.choose_amount(300, 3000))
        self.marked_files: dict[Path, bytes] = {}

    def list_files(self, pattern: str) -> list[Path]:
        return sorted(self.cluster.get_server_directory(VICTIM).rglob(pattern))

    def count_log_lines(self, pattern: str) -> int:
        return len(re.findall(pattern, self.cluster.read_logs()[f"server-{VICTIM}.log"]))

    def expect_log_line(self, pattern: str, inject: Callable[[], object],
                        probe: Callable[[], object] = lambda: None) -> None:
        """Calls inject once, and then probe until the server has logged a match of the pattern again."""
        previous_count = self.count_log_lines(pattern)
        inject()

        def is_logged() -> bool:
            probe()
            return self.count_log_lines(pattern) > previous_count
        wait_until(is_logged, f"the log line {pattern!r}", DETECTION_TIMEOUT_SECONDS)

    def restart_server(self, inject: Callable[[], object], *command_prefix: object) -> None:
        self.cluster.control_server("kill", VICTIM)
        delete_redundancy(self.cluster, VICTIM)  # Otherwise the block parity precedes the repair under test.
        inject()
        self.scenario.start_server(VICTIM, *command_prefix)

    def find_bytes(self, marker: bytes) -> list[tuple[Path, int]]:
        matches = []
        for path in self.list_files("*.segment"):
            # Under load, the server deletes segments after they were listed.
            with (suppress(FileNotFoundError), path.open("rb") as file,
                  mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content):
                if (offset := content.find(marker)) >= 0:
                    matches.append((path, offset))
        assert matches, "the marker is in no segment"
        return matches

    def write_marked_file(self) -> tuple[Path, bytes]:
        """Returns a new file and its first bytes, once all servers hold it."""
        path, content = self.cluster.mounts[0] / random.randbytes(16).hex(), random.randbytes(64 << 10)
        path.write_bytes(content)
        self.marked_files[path] = content
        self.scenario.wait_for_heal()
        return path, content[:MARKER_BYTES]

    def invert_bytes(self, marker: bytes, relative_offsets: Sequence[int] = (0,)) -> None:
        for path, offset in self.find_bytes(marker):
            for relative_offset in relative_offsets:
                invert_byte(path, offset + relative_offset)

    def check_content(self) -> None:
        assert find_damaged_frames(self.directory, self.names) == []
        assert all(path.read_bytes() == content for path, content in self.marked_files.items())

    def rot_blob_and_read(self) -> None:
        path, marker = self.write_marked_file()

        def read_file() -> None:
            assert path.read_bytes() == self.marked_files[path]
        self.expect_log_line("is damaged", lambda: self.invert_bytes(marker, BLOB_DAMAGE_OFFSETS), read_file)

    def rot_blob_and_scrub(self) -> None:
        _, marker = self.write_marked_file()
        # A scrub pass begins 10 s after the start.
        self.expect_log_line("is damaged", lambda: self.restart_server(
            lambda: self.invert_bytes(marker, BLOB_DAMAGE_OFFSETS)))

    def rot_log(self) -> None:
        path, _ = self.write_marked_file()
        self.restart_server(lambda: self.invert_bytes(path.name.encode()))

    def rot_index(self) -> None:
        def invert_tables() -> None:
            for path in self.list_files("*.sst"):
                invert_byte(path, path.stat().st_size // 4)
        self.wait_for_index()
        self.expect_log_line("the index was rewritten|will be rebuilt",
                             lambda: self.restart_server(invert_tables))

    def delete_index_files(self) -> None:
        def delete_tables() -> None:
            for path in self.list_files("*.sst"):
                path.unlink()
        self.wait_for_index()
        self.expect_log_line("will be rebuilt", lambda: self.restart_server(delete_tables))

    def delete_segment(self) -> None:
        path, marker = self.write_marked_file()
        self.wait_for_index()
        for segment, _ in self.find_bytes(marker):
            self.expect_log_line("is damaged", segment.unlink, path.read_bytes)

    def wait_for_index(self) -> None:
        """Writes more than one segment, after which the server saves its index."""
        with (self.cluster.mounts[0] / "filler").open("wb", buffering=0) as file:
            for _ in range(80):
                file.write(CONTENT_POOL[:MIB])
        wait_until(lambda: self.list_files("*.sst"), "an index file")

    def fail_syncs(self) -> None:
        trigger = self.scenario.directory / "fail-syncs"
        self.restart_server(lambda: None, "env", f"FAIL_SYNCS_WHILE_EXISTS={trigger}",
                            f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_sync.so')}")
        self.scenario.wait_for_heal()
        self.expect_log_line("the store has failed", trigger.touch, lambda: self.names.extend(
            publish_frames(self.directory, f"sync{time.monotonic_ns()}-", 50)))
        trigger.unlink()


def run_scenario(scenario: Scenario) -> None:
    scenario.start_cluster()
    damage = Damage(scenario)
    scenario.calibrate_load()
    for inject in (damage.rot_blob_and_read, damage.rot_log, damage.rot_blob_and_scrub, damage.delete_segment,
                   damage.rot_index, damage.delete_index_files, damage.fail_syncs):
        with scenario.run_load(inject.__name__):
            inject()
            damage.check_content()
            scenario.wait_for_heal()
    for server_index in (0, 1):
        with scenario.cluster.kill_temporarily(server_index):
            damage.check_content()
        scenario.wait_for_heal()
    scenario.check_cluster()
