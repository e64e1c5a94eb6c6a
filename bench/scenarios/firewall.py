"""Drops the packets of one server, on the loopback interface of the scenario's own network namespace."""

import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from scenario import Scenario

# The server runs in this group, which identifies its sockets.
GROUP_ID = 61000
# The connections that the server opens carry only repair traffic.
REPAIR_MARK = 1
CLIENT_MARK = 2

OUTBOUND = [f"ct mark {REPAIR_MARK} ct direction original", f"ct mark {CLIENT_MARK} ct direction reply"]
INBOUND = [f"ct mark {REPAIR_MARK} ct direction reply", f"ct mark {CLIENT_MARK} ct direction original"]


class Firewall:
    def __init__(self, scenario: Scenario, server_index: int) -> None:
        self._scenario = scenario
        self._server_index = server_index
        _, port = scenario.cluster.get_server_address(server_index)
        run_nft(f"""flush ruleset
            table ip scenario {{
              chain faults {{ type filter hook input priority 0; }}
              chain output {{
                type filter hook output priority 0;
                # Not "ct state new": a connection that reuses a port can inherit a closed one's entry.
                tcp flags & (syn | ack) != syn accept
                ct mark set 0
                tcp dport {port} ct mark set {CLIENT_MARK}
                meta skgid {GROUP_ID} ct mark set {REPAIR_MARK}
              }}
            }}""")

    def start_server(self) -> None:
        """Only a server that was started by this function is affected."""
        self._scenario.start_server(self._server_index, "setpriv", "--keep-groups", "--regid", GROUP_ID)

    @staticmethod
    def has_dropped_packets() -> bool:
        return re.search("packets [1-9]", run_nft("list chain ip scenario faults")) is not None

    @staticmethod
    def replace_rules(*matches: str) -> None:
        """Also restarts each quota."""
        rules = [f"add rule ip scenario faults {match} counter drop" for match in matches]
        run_nft("\n".join(["flush chain ip scenario faults", *rules]))

    @contextmanager
    def drop_packets(self, *matches: str) -> Iterator[None]:
        self.replace_rules(*matches)
        yield
        assert self.has_dropped_packets(), f"{matches} matched nothing"
        self.replace_rules()


def match_repair_after(byte_count: int) -> str:
    """Matches the server's repair traffic once it has moved byte_count bytes. Clients are not affected."""
    return f"ct mark {REPAIR_MARK} quota over {byte_count} bytes"


def run_nft(script: str) -> str:
    return subprocess.run(["nft", "--file", "-"], input=script, stdout=subprocess.PIPE, text=True,
                          check=True).stdout
