"""One overwrite in a file with many extents stops the event loop of each server, which blocks other files.

Usage: audit_of_large_map_stalls_set.py MENDFS [--control]. The control leaves out the overwrite. The stall
grows with the extents, of which docs/posix.md allows at least 4 million. The script makes 1,200,000, or as
many as fit in APPEND_SECONDS. One server is stopped, also in the control: with three, calls wait only if two
stalls overlap.
"""
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import IS_CONTROL, Cluster, log, run_main, wait_until

EXTENT_COUNT, MIN_EXTENT_COUNT = 1_200_000, 400_000
APPEND_SECONDS, AUDIT_SECONDS = 160, 55
MAX_LATENCY = 0.2
MIN_TURN_MILLISECONDS = 100  # Of processor time, so that a busy machine alone is no failure.
APPENDER_SOURCE = r"""
#include <mendfs/client.h>
#include <chrono>
#include <functional>
#include <iostream>
#include <latch>

// Appends argv[2] records of 16 bytes to /log within argv[3] seconds, with kChainCount calls in flight.
int main(int, char** argv) {
  constexpr int kChainCount = 128;
  auto client = mendfs::Client::Connect(argv[1]).value();
  auto file = client.Open("/log", O_RDWR | O_CREAT).Wait().value();
  long remaining_count = std::stol(argv[2]);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(std::stol(argv[3]));
  std::latch finished(kChainCount);
  std::function<void()> append_record = [&] {
    client.Append(file, "0123456789abcde\n").Start([&](mendfs::Result<uint64_t> result) {
      if (!result) {
        std::cerr << result.error().message << '\n';
        std::_Exit(1);
      }
      --remaining_count > 0 && std::chrono::steady_clock::now() < deadline ? append_record()
                                                                           : finished.count_down();
    });
  };
  for (int index = 0; index < kChainCount; ++index) append_record();
  finished.wait();
}
"""


def build_appender(cluster):
    build_directory = os.path.dirname(cluster.binary)
    path = f"{cluster.directory}/appender"
    subprocess.run(
        [
            "g++",
            "-std=c++20",
            "-O1",
            "-pthread",
            "-x",
            "c++",
            "-",
            f"-I{build_directory}/../include",
            f"-L{build_directory}/packaging",
            f"-Wl,-rpath,{build_directory}/packaging",
            "-lmendfs",
            "-o",
            path,
        ],
        input=APPENDER_SOURCE,
        text=True,
        check=True,
    )
    return path


def wait_for_audits(cluster):
    return wait_until(
        lambda: all(server["pending_files"] == 0 for server in cluster.get_status()["servers"][:2]),
        AUDIT_SECONDS,
        0.5,
    )


def measure_longest_write(descriptor, is_finished):
    longest_latency = 0
    while not is_finished():
        start_time = time.monotonic()
        os.write(descriptor, b"x" * 100)
        longest_latency = max(longest_latency, time.monotonic() - start_time)
        time.sleep(0.01)
    return longest_latency


def list_turn_milliseconds(cluster, log_offsets):
    """Returns the processor time of each server's longest logged turn after its offset in `log_offsets`."""
    return [
        max(
            map(int, re.findall(r"with (\d+) ms of processor time", cluster.read_log(server)[offset:])),
            default=0,
        )
        for server, offset in enumerate(log_offsets)
    ]


def main():
    with Cluster() as cluster, ThreadPoolExecutor(1) as pool:
        subprocess.run(
            [build_appender(cluster), cluster.config, str(EXTENT_COUNT), str(APPEND_SECONDS)],
            check=True,
            timeout=200,
        )
        extent_count = os.stat(f"{cluster.mounts[0]}/log").st_size // 16
        assert extent_count >= MIN_EXTENT_COUNT, f"only {extent_count} appends fit in {APPEND_SECONDS} s"
        assert (
            wait_for_audits(cluster) or not IS_CONTROL
        ), f"an earlier audit has not ended in {AUDIT_SECONDS} s"
        log(f"/log has {extent_count} records")
        cluster.stop_server(2, signal.SIGTERM)
        log_offsets = [len(cluster.read_log(server)) for server in range(3)]
        with open(f"{cluster.mounts[0]}/other", "wb", buffering=0) as other, open(
            f"{cluster.mounts[0]}/log", "r+b", buffering=0
        ) as file:
            if not IS_CONTROL:
                file.write(b"X")
            audits = pool.submit(lambda: (time.sleep(20 if IS_CONTROL else 1), wait_for_audits(cluster)))
            latency = measure_longest_write(other.fileno(), audits.done)
        turns = list_turn_milliseconds(cluster, log_offsets)
    verdict = (
        f"the longest write to another file took {latency * 1000:.0f} ms; the servers' longest turns used"
        f" {turns} ms of processor time"
    )
    return latency > MAX_LATENCY and max(turns) > MIN_TURN_MILLISECONDS, verdict


run_main(main)
