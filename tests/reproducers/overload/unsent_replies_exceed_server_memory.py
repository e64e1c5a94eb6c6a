"""2,000 clients read 8 MiB each of one file, from servers with links of 1 Gbit/s. A server must stay within
its documented 2 GiB.

The script runs in a network namespace of its own, and ends once a server exceeds that size, or after 30 s. It
needs about 16 GB of memory. With --control, 100 clients saturate the same links.
"""
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

MAX_SERVER_MIB = 2048


def limit_server_links(ports):
    commands = [
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb default 9",
        "tc class add dev lo parent 1: classid 1:9 htb rate 100gbit quantum 65536",
    ]
    for index, port in enumerate(ports):
        commands += [
            f"tc class add dev lo parent 1: classid 1:1{index} htb rate 1gbit burst 1m quantum 65536",
            f"tc qdisc add dev lo parent 1:1{index} pfifo limit 1000",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1{index}",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def get_resident_mib(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def reproduce():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    session_count, round_count = (100, 8) if IS_CONTROL else (2000, 1)
    with start_cluster() as cluster:
        limit_server_links(re.findall(r'address = "[\d.]+:(\d+)"', Path(cluster.config).read_text()))
        load = cluster.start_load(
            "scan",
            sessions=session_count,
            rounds=round_count,
            size=8 << 20,
            stride=1,
            threads=6,
            seconds=60,
            interval=60,
        )
        load.wait_for_line("STARTED")
        deadline, peak_mib = time.monotonic() + 30, 0
        while time.monotonic() < deadline and peak_mib <= MAX_SERVER_MIB:
            time.sleep(2)
            sizes = [get_resident_mib(cluster.get_server_pid(index)) for index in range(3)]
            print("resident MiB of the servers:", sizes, flush=True)
            peak_mib = max(peak_mib, *sizes)
    return (
        peak_mib > MAX_SERVER_MIB,
        (
            f"with {session_count} readers, a server reached {peak_mib} MiB; the documented size is"
            f" {MAX_SERVER_MIB} MiB"
        ),
    )


if "HAS_NETWORK_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**os.environ, "HAS_NETWORK_NAMESPACE": "1"},
    )
run_reproduction(reproduce)
