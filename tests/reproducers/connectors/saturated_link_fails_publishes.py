"""On a saturated link, with all servers up, PublishFile fails with EROFS.

300 sessions publish 4 MiB frames over 600 Mbit/s with a queue of 100 ms. With --deep-queue, 40 sessions share
80 Mbit/s, and no packet is dropped. Control: 300 frames without a rate limit.
"""
import re
import subprocess
import sys
from pathlib import Path

from gateway_cluster import EXECUTABLE, IS_CONTROL, run_command, run_script, start_cluster

HAS_DEEP_QUEUE = "--deep-queue" in sys.argv
SESSION_COUNT = 40 if HAS_DEEP_QUEUE else 300


def limit_link_rate():
    if not HAS_DEEP_QUEUE:
        run_command(*"tc qdisc add dev lo root tbf rate 600mbit burst 1m latency 100ms".split())
        return
    # The small windows keep the round trip below 0.7 s.
    run_command(
        *"ip route change local 127.0.0.0/8 dev lo table local proto kernel scope host src 127.0.0.1 "
        "cwnd lock 2 initcwnd 2".split()
    )
    run_command(*"tc qdisc add dev lo root tbf rate 80mbit burst 256k limit 200m".split())


def main():
    with start_cluster(set_count=1, mount_count=0) as cluster:
        config = Path(cluster.directory, "encrypted.toml")
        config.write_text(Path(cluster.config).read_text().replace("encryption = false", "encryption = true"))
        run_command("ip", "link", "set", "lo", "mtu", "9000")
        if not IS_CONTROL:
            limit_link_rate()
        output = subprocess.run(
            [
                EXECUTABLE,
                "bench",
                "publish",
                "--config",
                config,
                "--publish-file",
                "--size",
                "4M",
                "--threads",
                "2",
                "--clients",
                str(SESSION_COUNT),
                "--sessions",
                str(SESSION_COUNT),
                "--interval",
                "10",
                "--raced-share",
                "0",
                *(["--count", "300"] if IS_CONTROL else ["--duration", "30"]),
            ],
            capture_output=True,
            text=True,
            timeout=270,
        ).stdout
        print(output, run_command("tc", "-s", "qdisc", "show", "dev", "lo"))
        frame_count = re.search(r"(\d+) frames of", output)[1]
        error_count = int(re.search(r"error_count (\d+)", output)[1])
        first_error = re.search(r"first error: \S+ \S+ (.*)", output)
        return error_count > 0, (
            f"{error_count} publishes failed and {frame_count} succeeded"
            + (f"; {first_error[1]}" if first_error else "")
        )


run_script(main)
