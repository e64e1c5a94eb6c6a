"""A library session from CreateSession that saw an outage long ago refuses its next call if two servers are
silent for under a second.

The outage is a freeze of two servers for 50 s, in which one call fails. After 30 s of health, they are frozen
for 0.9 s. In the control, the client makes no call during the outage.
"""
import os
import signal
import subprocess
import time

from process_cluster import EXECUTABLE, IS_CONTROL, Cluster, log, run_script

PROGRAM_SOURCE = r"""
#include <mendfs/blocking_client.h>
#include <iostream>
int main(int, char** arguments) {
  const auto client = mendfs::BlockingClient::Connect(arguments[1]);
  const auto session = client->CreateSession();
  for (std::string path; std::getline(std::cin, path);) {
    const auto result = session.PublishFile(path, std::string("frame"));
    std::cout << (result ? 0 : result.error().code) << std::endl;
  }
}
"""


def compile_program(directory):
    build_directory = os.path.dirname(EXECUTABLE)
    subprocess.run(
        [
            "c++",
            "-std=c++20",
            "-pthread",
            f"-I{build_directory}/../include",
            "-xc++",
            "-",
            "-o",
            f"{directory}/program",
            f"-L{build_directory}/packaging",
            "-lmendfs",
            f"-Wl,-rpath,{build_directory}/packaging",
        ],
        input=PROGRAM_SOURCE,
        text=True,
        check=True,
        timeout=150,
    )
    return f"{directory}/program"


def reproduce():
    with Cluster() as cluster, subprocess.Popen(
        [compile_program(cluster.directory), cluster.config],
        text=True,
        bufsize=1,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as client:

        def publish_frame(during_call=lambda: None):
            client.stdin.write("/frame\n")
            during_call()
            return os.strerror(int(client.stdout.readline()))

        log("first call:", publish_frame())
        time.sleep(5)
        cluster.send_signal(signal.SIGSTOP, 0, 1)
        time.sleep(5) if IS_CONTROL else log("call in the outage:", publish_frame())
        time.sleep(45)
        cluster.send_signal(signal.SIGCONT, 0, 1)
        cluster.wait_until_healthy()
        time.sleep(30)
        cluster.send_signal(signal.SIGSTOP, 0, 1)
        result = publish_frame(lambda: (time.sleep(0.9), cluster.send_signal(signal.SIGCONT, 0, 1)))
        log("call in the pause:", result)
        return result != os.strerror(0) and f"{result!r} in a pause of 0.9 s, 30 s after an outage"


run_script(reproduce)
