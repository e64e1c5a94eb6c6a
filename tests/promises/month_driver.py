"""A compressed month: every server reboots daily, whatever else has failed, and nobody repairs anything."""

import random
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from fault_log import FaultLog
from local_cluster import kill_processes, run_mendfs, wait_until
from month_cluster import REPLACE_AFTER_SECONDS, MonthCluster
from verdict import Verdict

DOMAIN_COUNT = 3
REBOOT_SECONDS = 1
REBOOT_PAUSE_SECONDS = 2.5
RECOVERY_TIMEOUT_SECONDS = 120
INTERRUPTION_COUNT = 4
ROTTEN_BYTE_COUNT = 20


class MonthDriver:
    """An event ends once `status` says healthy. Checks that need no record go to `verdict`."""

    def __init__(self, cluster: MonthCluster, fault_log: FaultLog, seed: int, power_cut_seconds: float,
                 verdict: Verdict) -> None:
        self._cluster = cluster
        self._log_fault = fault_log.log_fault
        self._random = random.Random(seed)
        self._power_cut_seconds = power_cut_seconds
        self._verdict = verdict
        # Servers that are down or whose disk has failed. They do not reboot.
        self._failed_servers: set[int] = set()
        self._reboot_count = 0

    def run_month(self, names: Sequence[str], day_count: int) -> None:
        """Spreads the events over `day_count` days, and takes longer if they need more."""
        for index, name in enumerate(self._random.sample(names, len(names))):
            time.sleep(REBOOT_PAUSE_SECONDS)
            EVENTS[name](self)
            while self._reboot_count < DOMAIN_COUNT * day_count * (index + 1) / len(names):
                self._reboot_next_domain()
        self._wait_for_health()
        self._verdict.figures["days"] = self._reboot_count // DOMAIN_COUNT

    def kill_everything(self) -> None:
        with self._log_fault("quorum", "kill every server"), self._log_fault("client", "kill every mount"):
            self._cluster.control_server("kill", *range(self._cluster.server_count))
            kill_processes([self._cluster.get_process_id("mount", index)
                            for index in range(len(self._cluster.mounts))])
            self._cluster.start()

    def _list_members(self) -> list[int]:
        """The members at one index of their sets share a failure domain."""
        return [server["index"] for server in self._cluster.get_status()["servers"]]

    def _list_working_servers(self) -> list[int]:
        return sorted(set(range(self._cluster.server_count)) - self._failed_servers)

    def _is_healthy(self) -> bool:
        return bool(self._cluster.get_status()["health"] == "healthy")

    def _wait_for_health(self) -> None:
        wait_until(self._is_healthy, "status says healthy", RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.2)

    def _wait_for_votes(self, voting_count: int) -> None:
        wait_until(lambda: all(replica_set["voting_count"] >= voting_count
                               for replica_set in self._cluster.get_status()["sets"]),
                   f"{voting_count} servers of each set vote", RECOVERY_TIMEOUT_SECONDS)

    def _do_all_members_vote(self) -> bool:
        status = self._cluster.get_status()
        return (all(replica_set["voting_count"] == DOMAIN_COUNT for replica_set in status["sets"])
                and self._failed_servers.isdisjoint(server["index"] for server in status["servers"]))

    def _reboot_next_domain(self, may_lose_quorum: bool = False) -> None:
        """The fault's kind is `quorum` only if another member may have failed, and none votes for it yet."""
        time.sleep(REBOOT_PAUSE_SECONDS)
        kind = "quorum" if may_lose_quorum and not self._do_all_members_vote() else "server"
        members, domain = self._list_members(), self._reboot_count % DOMAIN_COUNT
        servers = [server for server in self._list_working_servers()
                   if (members.index(server) if server in members else server) % DOMAIN_COUNT == domain]
        self._reboot_count += 1
        kill_signal = self._random.choice([signal.SIGTERM, signal.SIGKILL])
        with self._log_fault(kind, f"reboot servers {servers} with {kill_signal.name}"):
            self._cluster.kill_servers(servers, kill_signal)
            time.sleep(REBOOT_SECONDS)
            self._cluster.start_servers(servers)
            self._wait_for_votes(2 if kind == "quorum" else 3)

    def _reboot_until(self, condition: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"not reached within {RECOVERY_TIMEOUT_SECONDS} s: {description}")
            self._reboot_next_domain(may_lose_quorum=True)

    def _reboot_until_replaced(self, server: int) -> None:
        self._reboot_until(lambda: server not in self._list_members(), f"a spare replaces server {server}")

    def _reboot_until_healthy(self) -> None:
        def becomes_healthy() -> bool:
            with suppress(TimeoutError):
                wait_until(self._is_healthy, "status says healthy", REBOOT_PAUSE_SECONDS, 0.2)
                return True
            return False

        self._reboot_until(becomes_healthy, "status says healthy")

    def _wait_for_free_spares(self) -> None:
        """Every working server outside the sets, such as one that was replaced, must become a spare."""
        expected_count = self._cluster.spare_count - len(self._failed_servers)
        wait_until(lambda: self._cluster.get_status()["free_spare_count"] == expected_count,
                   f"{expected_count} spares are free", RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.2)
        self._wait_for_health()
        self._verdict.check_counts["replacement"] += 1

    def _choose_member(self) -> int:
        return self._random.choice(self._list_members())

    def fail_disk(self) -> None:
        server = self._choose_member()
        with self._log_fault("server", f"the disk of server {server} dies"):
            self._failed_servers.add(server)
            self._cluster.fail_disk(server)
            self._reboot_until_replaced(server)
            self._reboot_until_healthy()
            self._wait_for_free_spares()

    def hang_disk(self) -> None:
        server = self._choose_member()
        with self._log_fault("impairment", f"the disk of server {server} hangs until it has been replaced"):
            self._failed_servers.add(server)
            with self._cluster.hang_disk(server):
                self._reboot_until_replaced(server)
                self._reboot_until_healthy()
            self._failed_servers.remove(server)
            self._wait_for_free_spares()

    def _return_after_replacement(self, is_late: bool) -> None:
        server = self._choose_member()
        with self._log_fault("server", f"server {server} returns after its replacement, is_late={is_late}"):
            self._failed_servers.add(server)
            self._cluster.control_server("kill", server)
            if is_late:
                self._reboot_until_replaced(server)
                self._reboot_until_healthy()
            else:
                wait_until(lambda: server not in self._list_members(), f"a spare replaces server {server}",
                           RECOVERY_TIMEOUT_SECONDS)
            self._cluster.start_servers([server])
            self._failed_servers.remove(server)
            self._reboot_next_domain(may_lose_quorum=True)
            self._wait_for_free_spares()

    def return_early(self) -> None:
        self._return_after_replacement(is_late=False)

    def return_late(self) -> None:
        self._return_after_replacement(is_late=True)

    def replace_live_server(self) -> None:
        """The only event with an operator's command. It is planned work, and repairs nothing."""
        server = self._choose_member()
        with self._log_fault("server", f"replace the live server {server}"):
            self._wait_for_free_spares()
            run_mendfs("server", "replace", "--config", self._cluster.config, "--index", server)
            self._verdict.require(server not in self._list_members(), "replacement",
                                  f"server {server} is still a member after `server replace`")
            self._reboot_next_domain(may_lose_quorum=True)
            self._wait_for_free_spares()

    def _interrupt_repair(self, server: int) -> None:
        """Starts the server, and kills it or one of its peers at random moments of its repair."""
        members = self._list_members()
        peers = [peer for peer in members[members.index(server) // 3 * 3:][:3] if peer != server]
        self._cluster.start_servers([server])
        for victim in [server, self._random.choice(peers)] * (INTERRUPTION_COUNT // 2):
            time.sleep(self._random.choice([0.05, 0.2, 0.5, 1.2]))
            with self._log_fault("server" if victim == server else "quorum", f"restart server {victim}"):
                self._cluster.control_server("kill", victim)
                self._cluster.start_servers([victim])
                self._wait_for_votes(2)
        self._wait_for_free_spares()

    def interrupt_catch_up(self) -> None:
        server = self._choose_member()
        with self._log_fault("server", f"server {server} misses changes"):
            self._cluster.control_server("kill", server)
            time.sleep(REPLACE_AFTER_SECONDS / 2)
            self._interrupt_repair(server)

    def interrupt_rebuild(self) -> None:
        server = self._choose_member()
        with self._log_fault("server", f"wipe server {server}"):
            self._cluster.control_server("kill", server)
            self._cluster.control_server("wipe", server)
            self._interrupt_repair(server)

    def rot_bytes(self) -> None:
        server = self._choose_member()
        store = self._cluster.get_server_directory(server) / "mendfs-store"
        with self._log_fault("server", f"invert bytes in the segments and the index of server {server}"):
            self._wait_for_health()
            self._cluster.control_server("kill", server)
            for pattern, count in [("segments/*.segment", ROTTEN_BYTE_COUNT), ("index/*.sst", 1)]:
                paths = [path for path in sorted(store.glob(pattern)) if path.stat().st_size]
                for path in self._random.choices(paths, k=count) if paths else []:
                    with path.open("r+b") as file:
                        offset = file.seek(self._random.randrange(path.stat().st_size))
                        byte = file.read(1)[0]
                        file.seek(offset)
                        file.write(bytes([byte ^ 0xFF]))
            self._cluster.start_servers([server])
            self._wait_for_free_spares()

    def cut_power(self) -> None:
        servers = self._list_working_servers()
        with self._log_fault("server", "recover from a power cut"):
            with self._log_fault("quorum", f"kill servers {servers}"):
                self._cluster.kill_servers(servers)
                with self._log_fault("outage", "no quorum"), self._log_fault("unavailable", "no quorum"):
                    time.sleep(self._power_cut_seconds)
                self._cluster.start_servers(servers)
                self._wait_for_votes(2)
            self._wait_for_free_spares()


EVENTS: dict[str, Callable[[MonthDriver], None]] = {function.__name__: function for function in [
    MonthDriver.fail_disk, MonthDriver.hang_disk, MonthDriver.return_early, MonthDriver.return_late,
    MonthDriver.replace_live_server, MonthDriver.interrupt_catch_up, MonthDriver.interrupt_rebuild,
    MonthDriver.rot_bytes, MonthDriver.cut_power]}
# A disk dies or hangs each week.
MONTH_EVENTS = [*EVENTS, "fail_disk", "hang_disk", "rot_bytes"]
