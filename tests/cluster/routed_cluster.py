"""A cluster behind a router, for faults and limits of the network. Needs root, iproute2 and nftables."""

import os
import subprocess
import uuid
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Literal

from local_cluster import (COMMAND_TIMEOUT_SECONDS, CRASH_PATTERN, MENDFS_BINARY, apply_test_memory_bytes,
                           run_command, run_mendfs, wait_until)

SERVER_PORT = 7000

Direction = Literal["send", "receive"]


class RoutedCluster(ExitStack):
    """Runs each server (s0, s1, ...) and mount (c0, c1, ...) in its own network namespace.

    The host `admin` runs commands only, and `router` connects all hosts. The exit stops the processes and
    deletes the namespaces, but not the directory.
    """

    def __init__(self, directory: Path, set_count: int = 1, mount_count: int = 1, mtu: int = 1500,
                 mount_options: str = "rw", is_never_paused: bool = True) -> None:
        super().__init__()
        self.directory = directory
        self.config = directory / "cluster.toml"
        self.servers = [f"s{index}" for index in range(3 * set_count)]
        self.clients = [f"c{index}" for index in range(mount_count)]
        self.mounts = [directory / client for client in self.clients]
        hosts = [*self.servers, *self.clients, "admin"]
        self.addresses = {host: f"10.44.{100 + index}.2" for index, host in enumerate(hosts)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._mtu = mtu
        self._mount_options = mount_options + (",never_paused" if is_never_paused else "")
        self._namespace_prefix = f"mendfs-test-{uuid.uuid4().hex[:8]}-"

    def start(self) -> None:
        """Returns once all servers vote and all mounts exist."""
        self._create_network()
        self.callback(self._kill_all_processes)
        run_mendfs("format", "cluster", self.directory,
                   *(f"{self.addresses[server]}:{SERVER_PORT}" for server in self.servers))
        apply_test_memory_bytes(self.config)
        for host in self.servers + self.clients:
            (self.directory / host).mkdir(exist_ok=True)
            if host in self.servers:
                self.run_mendfs(host, "format", "server", "--index", host[1:], "--directory",
                                self.directory / host)
            self.start_process(host)
        self.wait_for_heal()
        wait_until(lambda: all(map(os.path.ismount, self.mounts)), "all mounts exist")

    def make_command(self, host: str, *arguments: object) -> list[str]:
        """Returns a command line that runs the arguments in the network namespace of host."""
        return ["nsenter", f"--net=/run/netns/{self._namespace_prefix}{host}", *map(str, arguments)]

    def run_shell(self, host: str, script: str) -> None:
        run_command(*self.make_command(host, "sh", "-ec", script))

    def run_mendfs(self, host: str, *arguments: object, check: bool = True,
                   timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> subprocess.CompletedProcess[str]:
        """Appends --config to the arguments."""
        return run_command(*self.make_command(host, MENDFS_BINARY, *arguments, "--config", self.config),
                           check=check, timeout_seconds=timeout_seconds)

    def wait_for_heal(self, timeout_seconds: int = 60) -> None:
        self.run_mendfs("admin", "heal", "wait", "--timeout", timeout_seconds)

    def set_rules(self, *rules: str) -> None:
        """Replaces the router's nftables rules. {s0} or {c0} in a rule stands for that host's address."""
        lines = "\n".join(rule.format(**self.addresses) for rule in rules)
        table = f"table ip fault {{ chain forward {{ type filter hook forward priority 0\n{lines}\n}}; }}"
        assert self._router_shell.stdin and self._router_shell.stdout
        print(f"echo 'flush ruleset\n{table}' | nft -f -; echo $?", file=self._router_shell.stdin, flush=True)
        if self._router_shell.stdout.readline() != "0\n":
            raise RuntimeError(f"nft rejected the rules {rules}")

    def drop_packets(self, hosts: Sequence[str], condition: str = "") -> None:
        """Replaces the rules: drops the packets from and to hosts that match the nftables condition."""
        self.set_rules(*(f"ip {field} {{{host}}} {condition} drop"
                         for host in hosts for field in ("saddr", "daddr")))

    def limit_rate(self, host: str, direction: Direction, rate: str, queue: str = "burst 256k latency 20ms",
                   ) -> None:
        """rate and queue are in the syntax of tc-tbf, such as 100mbit."""
        namespace, device = (host, "eth0") if direction == "send" else ("router", f"{host}-port")
        self.run_shell(namespace, f"tc qdisc add dev {device} root tbf rate {rate} {queue}")

    def count_bytes(self, host: str, direction: Direction) -> int:
        """Returns the total of the host's link, as its port on the router counts it."""
        table = Path(f"/proc/{self._router_shell.pid}/net/dev").read_text()
        return int(table.split(f"{host}-port:")[1].split()[0 if direction == "send" else 8])

    def start_process(self, host: str, command_prefix: Sequence[object] = ()) -> None:
        arguments = (["server", "--index", host[1:], "--directory"] if host in self.servers
                     else ["mount", "--foreground", "-o", self._mount_options])
        command = self.make_command(host, *command_prefix, MENDFS_BINARY, *arguments, self.directory / host,
                                    "--config", self.config)
        with open(self.directory / f"{host}.log", "a") as log_file:
            self.processes[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log_file)

    def kill_process(self, host: str) -> None:
        process = self.processes.pop(host)
        process.kill()
        process.wait()
        if host in self.clients:
            run_command("umount", "--lazy", self.directory / host, check=False)

    def read_logs(self) -> dict[str, str]:
        return {path.name: path.read_text(errors="replace") for path in sorted(self.directory.glob("*.log"))}

    def find_crashes(self) -> list[str]:
        """Returns the names of the logs that hold a sanitizer report or a violated invariant."""
        return [name for name, text in self.read_logs().items() if CRASH_PATTERN.search(text)]

    def _kill_all_processes(self) -> None:
        for host in sorted(self.processes):
            self.kill_process(host)

    def _create_network(self) -> None:
        for host in ["router", *self.addresses]:
            run_command("ip", "netns", "add", self._namespace_prefix + host)
            self.callback(run_command, "ip", "netns", "delete", self._namespace_prefix + host)
        # A later child would block while it closes inherited descriptors of a disconnected mount.
        self._router_shell = self.enter_context(subprocess.Popen(
            self.make_command("router", "sh"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.run_shell("router", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        # A rule on the packet length would otherwise see several segments as one packet.
        offload = "gso_max_segs 1" if self._mtu > 1500 else ""
        for host, address in self.addresses.items():
            gateway = address[:-1] + "1"
            peer = f"name eth0 mtu {self._mtu} {offload} netns {self._namespace_prefix}{host}"
            self.run_shell("router", f"""ip link add {host}-port mtu {self._mtu} type veth peer {peer}
                ip address add {gateway}/24 dev {host}-port
                ip link set {host}-port up""")
            self.run_shell(host, f"""ip address add {address}/24 dev eth0
                ip link set eth0 up
                ip link set lo up
                ip route add default via {gateway}""")
