"""Injects faults that leave the processes running: of disks, links and configurations."""

import errno
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import cast

from call_log import CallLog, get_time
from disk_cluster import DiskCluster
from fault_driver import OUTAGE_SECONDS, get_recorder_id
from fault_log import FaultLog
from local_cluster import MENDFS_BINARY, Cluster, run_command, wait_until
from loop_disks import keep_disks_full
from recorded_mount import RecordedMount, open_tree
from recorder_commands import make_recorder_command
from routed_cluster import SERVER_PORT, Direction
from status_checks import record_status
from tree_layout import TREE_NAME
from verdict import Verdict

DAMAGE_PATTERN = "is damaged|is corrupt|was rewritten|stays unreadable"
CORRUPTION_PATTERN = "wrong checksum|wrong authentication tag"
LARGE_PACKETS = "meta length > 1500"
# A server writes each second, and stops voting when a write has been pending for 2 s.
HUNG_DISK_DETECTION_SECONDS = 4
FULL_DISK_DETECTION_SECONDS = 4
# A client probes every 5 s, and the probe has to time out.
CLIENT_PATH_DETECTION_SECONDS = 15
LONG_FREEZE_SECONDS = 18
RECOVERY_TIMEOUT_SECONDS = 90
TCP_HEADER_BYTES = 32


class PartialFaultDriver:
    """Each fault ends once `status` says healthy. Checks that need no record go to `verdict`."""

    def __init__(self, cluster: DiskCluster, fault_log: FaultLog, record_directory: Path, seed: int,
                 fault_seconds: float, verdict: Verdict) -> None:
        self._cluster = cluster
        self._log_fault = fault_log.log_fault
        self._record_directory = record_directory
        self._random = random.Random(seed)
        self._fault_seconds = fault_seconds
        self._verdict = verdict
        self._status_log = CallLog(record_directory, "status-0")
        self._frame_log = CallLog(record_directory, f"{get_recorder_id(0)}-sector")

    def run_faults(self, names: Sequence[str], duration_seconds: float) -> None:
        """Runs shuffled rounds of the named faults, at least one, and leaves every process running."""
        deadline = time.monotonic() + duration_seconds
        is_first_round = True
        while is_first_round or time.monotonic() < deadline:
            for name in self._random.sample(names, len(names)):
                if is_first_round or time.monotonic() < deadline:
                    time.sleep(self._random.uniform(2.5, 4))
                    FAULTS[name](self)
            is_first_round = False
        # A lock or a file that the last fault has destroyed must be used after the recovery.
        time.sleep(4)

    def kill_everything(self) -> None:
        with self._log_fault("quorum", "kill every server"), self._log_fault("client", "kill every mount"):
            with self._stop_processes(self._cluster.clients + self._cluster.servers):
                pass
            self._cluster.wait_for_heal(RECOVERY_TIMEOUT_SECONDS)
            wait_until(lambda: all(map(os.path.ismount, self._cluster.mounts)), "all mounts exist")

    def _get_health(self) -> str:
        return record_status(self._status_log, self._cluster.make_command(
            "admin", MENDFS_BINARY, "status", "--json", "--config", self._cluster.config))

    @contextmanager
    def _inject(self, kind: str, description: str, clients: Sequence[str] = ()) -> Iterator[None]:
        with self._log_fault(kind, description, [get_recorder_id(int(client[1:])) for client in clients]):
            try:
                yield
            finally:
                self._cluster.set_rules()
            wait_until(lambda: self._get_health() == "healthy", f"status says healthy after: {description}",
                       RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.3)

    def _expect_health(self, kind: str, delay_seconds: float = 0, duration_seconds: float = 0) -> None:
        """Waits for the duration of a fault, and runs `status` at least once after `delay_seconds`."""
        deadline = time.monotonic() + (duration_seconds or self._fault_seconds)
        time.sleep(delay_seconds)
        with self._log_fault(kind, "status must see the fault"):
            self._get_health()
            while time.monotonic() < deadline:
                time.sleep(0.5)
                self._get_health()

    def _expect_refused_stop(self, server: str) -> None:
        result = self._cluster.run_mendfs("admin", "server", "check-stop", "--index", server[1:],
                                          "--timeout", 1, check=False)
        self._verdict.require(result.returncode == 1, "check_stop", f"the set needs {server}: {result}")

    def _choose_members(self) -> list[list[str]]:
        """Returns three lists that each hold one server of every set."""
        return [self._cluster.servers[member::3] for member in self._random.sample(range(3), 3)]

    def _count_log_matches(self, pattern: str) -> int:
        return sum(len(re.findall(pattern, text)) for text in self._cluster.read_logs().values())

    @contextmanager
    def _stop_processes(self, hosts: Sequence[str]) -> Iterator[None]:
        for host in hosts:
            self._cluster.kill_process(host)
        try:
            yield
        finally:
            for host in reversed(hosts):
                self._cluster.start_process(host)

    def hang_disks(self) -> None:
        servers, peers, _ = self._choose_members()
        with self._inject("impairment", f"hang the disks of {servers}"), self._cluster.hang_disks(servers):
            self._expect_refused_stop(peers[0])
            self._expect_health("degraded", HUNG_DISK_DETECTION_SECONDS)

    def hang_disks_and_reboot_peers(self) -> None:
        servers, peers, _ = self._choose_members()
        with self._inject("quorum", f"hang the disks of {servers} and kill {peers}"):
            with self._cluster.hang_disks(servers), self._stop_processes(peers):
                time.sleep(HUNG_DISK_DETECTION_SECONDS)
                with self._log_fault("outage", "no set has a quorum"):
                    self._expect_health("unavailable", duration_seconds=OUTAGE_SECONDS)

    @contextmanager
    def _fill_disks(self, servers: Sequence[str]) -> Iterator[None]:
        with keep_disks_full(cast(Cluster, self._cluster), list(map(self._cluster.servers.index, servers))):
            yield

    def fill_disks(self) -> None:
        servers = self._random.choice([self._choose_members()[0], self._cluster.servers])
        with self._inject("space", f"fill the disks of {servers}"), self._fill_disks(servers):
            self._expect_health("full", FULL_DISK_DETECTION_SECONDS)

    def fill_disks_and_kill_peers(self) -> None:
        servers, peers, _ = self._choose_members()
        with self._inject("space", f"fill the disks of {servers} and kill {peers}"):
            with self._fill_disks(servers):
                time.sleep(self._random.uniform(0, 3))
                with self._stop_processes(peers):
                    self._expect_health("full", FULL_DISK_DETECTION_SECONDS)

    @contextmanager
    def _open_first_mount(self) -> Iterator[RecordedMount]:
        root_descriptor = open_tree(self._cluster.mounts[0] / TREE_NAME, RECOVERY_TIMEOUT_SECONDS)
        try:
            yield RecordedMount(self._frame_log, root_descriptor)
        finally:
            os.close(root_descriptor)

    def _make_sectors_unreadable(self, pattern: str, find_offset: Callable[[bytes], int],
                                 read_data: Callable[[], object]) -> None:
        """Damages the largest file that matches `pattern` and for which `find_offset` is not negative."""
        servers = self._choose_members()[0]
        initial_count = self._count_log_matches(DAMAGE_PATTERN)

        def is_reported() -> bool:
            return self._count_log_matches(DAMAGE_PATTERN) > initial_count

        with self._inject("impairment", f"make a sector in {pattern} of {servers} unreadable"):
            with ExitStack() as stack:
                for server in servers:
                    self._restart_with_unreadable_sector(server, pattern, find_offset, stack)
                deadline = time.monotonic() + 30
                while not is_reported() and time.monotonic() < deadline:
                    read_data()
                    time.sleep(0.1)
                self._verdict.require(is_reported(), "damage_repair",
                                      f"none of {servers} reported its unreadable sector in {pattern}")
                self._cluster.wait_for_heal(RECOVERY_TIMEOUT_SECONDS)

    def _restart_with_unreadable_sector(self, server: str, pattern: str, find_offset: Callable[[bytes], int],
                                        stack: ExitStack) -> None:
        """The sector is readable again after the exit of `stack`."""
        self._cluster.processes[server].terminate()
        self._cluster.processes[server].wait(RECOVERY_TIMEOUT_SECONDS)
        directory = self._cluster.directory / server
        link, offset = directory / "unreadable", -1
        for path in sorted(directory.glob(f"mendfs-store/{pattern}"), key=lambda path: -path.stat().st_size):
            if (offset := find_offset(path.read_bytes())) >= 0:
                # The link keeps another file from getting the inode number.
                link.hardlink_to(path)
                stack.callback(link.unlink)
                break
        error_code = self._random.choice([errno.EIO, errno.ENODATA])
        self._cluster.start_process(server, command_prefix=[
            "env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_read.so')}", f"UNREADABLE_FILE={link}",
            f"UNREADABLE_OFFSET={offset}", f"READ_ERROR_CODE={error_code}"])

    def damage_blob(self) -> None:
        path = f"holds/sector.{get_time()}"

        def read_frame() -> None:
            with self._open_first_mount() as mount, suppress(OSError):
                with mount.use_file("open", path, os.O_RDONLY) as file:
                    mount.read_frame(file)

        with self._open_first_mount() as mount:
            mount.create_frame(path, path, 1 << 20, 1)
        self._cluster.wait_for_heal(RECOVERY_TIMEOUT_SECONDS)
        self._make_sectors_unreadable("segments/*.segment", lambda data: data.find(f"{path} ".encode()),
                                      read_frame)

    def damage_index(self) -> None:
        self._make_sectors_unreadable("index/*.sst", lambda data: self._random.randrange(len(data)),
                                      lambda: None)

    def _saturate_links(self, hosts: Sequence[str], direction: Direction, rate: str,
                        mount_indexes: Sequence[int], thread_count: int) -> None:
        with self._inject("link", f"saturate what {hosts} {direction}, at {rate}"), ExitStack() as stack:
            for host in hosts:
                self._cluster.limit_rate(host, direction, rate)
                namespace, device = (host, "eth0") if direction == "send" else ("router", f"{host}-port")
                stack.callback(self._cluster.run_shell, namespace, f"tc qdisc delete dev {device} root")
            recorders = [subprocess.Popen(make_recorder_command(
                "record-bulk", self._record_directory, self._cluster.mounts[index], get_recorder_id(index),
                max(self._fault_seconds, OUTAGE_SECONDS), f"--threads={thread_count}"))
                for index in mount_indexes]
            if any([recorder.wait(300) for recorder in recorders]):
                raise RuntimeError("a recorder of bulk transfers failed")

    def saturate_client_downlink(self) -> None:
        index = self._random.randrange(len(self._cluster.clients))
        self._saturate_links([self._cluster.clients[index]], "receive", "100mbit", [index], thread_count=128)

    def saturate_client_uplink(self) -> None:
        index = self._random.randrange(len(self._cluster.clients))
        self._saturate_links([self._cluster.clients[index]], "send", "100mbit", [index], thread_count=64)

    def saturate_server_links(self) -> None:
        self._saturate_links(self._cluster.servers, "send", "20mbit", range(len(self._cluster.clients)),
                             thread_count=32)

    def _cycle_drops(self, steps: Sequence[tuple[Sequence[str], float]]) -> None:
        """Each step is the hosts whose packets are dropped, and for how many seconds."""
        deadline = time.monotonic() + max(self._fault_seconds, OUTAGE_SECONDS)
        while time.monotonic() < deadline:
            for hosts, seconds in steps:
                self._cluster.drop_packets(hosts)
                time.sleep(seconds)

    def flap_client_link(self) -> None:
        client = self._random.choice(self._cluster.clients)
        with self._inject("flap", f"cut off {client} for 2 s of every 2.5 s", [client]):
            self._cycle_drops([([client], 2), ([], 0.5)])

    def move_drop_between_servers(self) -> None:
        with self._inject("impairment", "cut off the members of each set in turn, for 1.9 s each"):
            self._cycle_drops([(servers, 1.9) for servers in self._choose_members()])

    def drop_large_server_packets(self) -> None:
        servers, peers, _ = self._choose_members()
        with self._inject("impairment", f"drop the large packets of {servers}"):
            self._cluster.drop_packets(servers, LARGE_PACKETS)
            self._expect_refused_stop(peers[0])
            self._expect_health("degraded")

    def drop_large_client_packets(self) -> None:
        client = self._random.choice(self._cluster.clients)
        with self._inject("mtu", f"drop the large packets of {client}", [client]):
            self._cluster.drop_packets([client], LARGE_PACKETS)
            self._expect_health("degraded", CLIENT_PATH_DETECTION_SECONDS)

    def flip_bits(self) -> None:
        """A veth does not verify TCP checksums, so the receiving process gets the changed bytes."""
        initial_count = self._count_log_matches(CORRUPTION_PATTERN)
        fields = [f"@th,{8 * (TCP_HEADER_BYTES + offset)},8" for offset in (0, 9, 30, 60, 120, 200)]
        with self._inject("link", "flip a bit in up to 0.3% of all packets"):
            self._cluster.set_rules(*(
                f"tcp doff {TCP_HEADER_BYTES // 4} numgen random mod 2000 0 "
                f"{field} set {field} ^ {1 << self._random.randrange(8)}" for field in fields))
            time.sleep(self._fault_seconds)
        self._verdict.require(self._count_log_matches(CORRUPTION_PATTERN) > initial_count, "damage_repair",
                              "no process reported a flipped bit")

    def redirect_address(self) -> None:
        """Two addresses of one mount reach a server that all other hosts miss, and that falls behind."""
        client = self._random.choice(self._cluster.clients)
        intended_servers, reached_servers, _ = self._choose_members()
        addresses = self._cluster.addresses
        rules = "; ".join(f"ip daddr {addresses[intended]} dnat to {addresses[reached]}"
                          for intended, reached in zip(intended_servers, reached_servers))
        with self._inject("impairment", f"{client} reaches {reached_servers} for {intended_servers}"):
            self._cluster.set_rules(*(f"ip {own} {{{server}}} ip {other} != {{{client}}} drop"
                                      for server in reached_servers
                                      for own, other in [("saddr", "daddr"), ("daddr", "saddr")]))
            self._cluster.run_shell(client, "nft 'table ip redirect_address { chain output { "
                                            f"type nat hook output priority 0; {rules}; }}; }}'")
            try:
                self._expect_health("degraded")
            finally:
                self._cluster.run_shell(client, "nft flush ruleset")

    def use_wrong_configuration(self) -> None:
        header, *sets = self._cluster.config.read_text().split("[[sets]]")
        config = self._cluster.config.with_name("wrong.toml")
        with self._inject("impairment", "run commands whose configuration has other sets"):
            for wrong_sets in [sets[:-1], sets[::-1]]:
                config.write_text("[[sets]]".join([header, *wrong_sets]))
                for arguments in [["ls", "/"], ["ls", f"/{TREE_NAME}/idle"], ["put", str(config), "/wrong"]]:
                    result = run_command(*self._cluster.make_command(
                        "admin", MENDFS_BINARY, *arguments, "--config", config), check=False)
                    is_refused = result.returncode and not result.stdout and "expected" in result.stderr
                    self._verdict.require(is_refused, "wrong_configuration", f"not refused: {result}")

    def send_malformed_bytes(self) -> None:
        script = "".join(f"head -c $RANDOM /dev/urandom >/dev/tcp/{self._cluster.addresses[server]}/"
                         f"{SERVER_PORT}; " for server in self._cluster.servers)
        with self._inject("impairment", "send random bytes to every server"):
            run_command(*self._cluster.make_command(
                "admin", "bash", "-c", f"while ((SECONDS < {self._fault_seconds:.0f})); do {script} done; :"))

    def freeze_mount(self) -> None:
        client = self._random.choice(self._cluster.clients)
        with self._inject("freeze", f"freeze {client}", [client]):
            self._cluster.processes[client].send_signal(signal.SIGSTOP)
            try:
                time.sleep(max(self._fault_seconds, LONG_FREEZE_SECONDS))
            finally:
                self._cluster.processes[client].send_signal(signal.SIGCONT)


FAULTS: dict[str, Callable[[PartialFaultDriver], None]] = {function.__name__: function for function in [
    PartialFaultDriver.hang_disks, PartialFaultDriver.hang_disks_and_reboot_peers,
    PartialFaultDriver.fill_disks, PartialFaultDriver.fill_disks_and_kill_peers,
    PartialFaultDriver.damage_blob, PartialFaultDriver.damage_index,
    PartialFaultDriver.saturate_client_downlink, PartialFaultDriver.saturate_client_uplink,
    PartialFaultDriver.saturate_server_links, PartialFaultDriver.flap_client_link,
    PartialFaultDriver.move_drop_between_servers, PartialFaultDriver.drop_large_server_packets,
    PartialFaultDriver.drop_large_client_packets, PartialFaultDriver.flip_bits,
    PartialFaultDriver.redirect_address, PartialFaultDriver.use_wrong_configuration,
    PartialFaultDriver.send_malformed_bytes, PartialFaultDriver.freeze_mount]}
