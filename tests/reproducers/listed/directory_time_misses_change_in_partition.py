"""stat of a directory succeeds with old times while its reader and the inode's set are cut off from a shard's
set.

The script runs in its own network namespace, and selects packets by the sender's group id. The writer reaches
all servers. In the control the reader does too.
"""
import contextlib
import os
import subprocess
import sys
import time

if "IN_NETWORK_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**os.environ, "IN_NETWORK_NAMESPACE": "1"},
    )

from process_cluster import IS_CONTROL, Cluster, log, run_script, write_file

SET_GROUPS, READER_GROUP, WAIT_SECONDS = (61000, 61001), 61002, 30
MAX_LAG_SECONDS = 4  # Twice the promise.


def reproduce():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(set_count=2) as cluster:
        for index in range(6):
            cluster.stop(index)
            os.setegid(SET_GROUPS[index // 3])
            cluster.start(index)
            os.setegid(0)
            cluster.wait_for_heal()
        reader_mount = cluster.mount(
            "reader", command_prefix=["setpriv", f"--regid={READER_GROUP}", "--keep-groups"]
        )
        writer_mount = cluster.mount("writer")
        for name in (f"frame{index}" for index in range(100)):  # The root's inode is on set 0.
            write_file(f"{writer_mount}/{name}", b"frame")
            if all(
                part["set"] == 1 for part in cluster.locate(f"/{name}").values() if isinstance(part, dict)
            ):
                break
        time.sleep(4)
        rules = [
            f"meta skgid {SET_GROUPS[0]} tcp dport 7003-7005 add @ports {{ tcp sport }}",
            f"meta skgid {SET_GROUPS[1]} tcp dport 7000-7002 add @ports {{ tcp sport }}",
        ]
        rules += (
            []
            if IS_CONTROL
            else [f"meta skgid {READER_GROUP} tcp dport 7003-7005 add @ports {{ tcp sport }}"]
        )
        # A closed socket has no group, and still sends its data, so the rules remember its port.
        rules.append("tcp sport @ports tcp dport 7000-7005 drop")
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=(
                "table ip cut { set ports { type inet_service; flags dynamic; }; "
                "chain out { type filter hook output priority 0; %s; }; }"
                % "; ".join(rules)
            ),
        )
        time.sleep(8)
        old_time = os.stat(reader_mount).st_mtime_ns
        os.unlink(f"{writer_mount}/{name}")
        start_time, lag = time.monotonic(), 0
        with contextlib.suppress(OSError):  # An error is no wrong answer.
            while (elapsed := time.monotonic() - start_time) < WAIT_SECONDS and os.stat(
                reader_mount
            ).st_mtime_ns == old_time:
                lag = elapsed
                time.sleep(0.2)
        log(f"the last stat with the old mtime began {lag:.1f} s after the unlink")
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        return (
            lag > MAX_LAG_SECONDS and f"{lag:.1f} s after an acknowledged unlink, stat returns the old mtime"
        )


run_script(reproduce)
