"""In a running library program, an idle session and each new session fail after the sets of its original
configuration have been replaced.

The program's first client keeps working. --control does not remove set 0.
"""
import os
import subprocess
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster

PROGRAM = r"""
#include <mendfs/blocking_client.h>
#include <iostream>

int main(int, char** arguments) {
  auto client = mendfs::BlockingClient::Connect(arguments[1]);
  if (!client) return 2;
  auto idle_session = client->CreateSession({});
  const auto get_error_code = [](auto& session) {
    const auto result = session.Stat(std::string("/"));
    return result ? 0 : result.error().code;
  };
  for (std::string line; std::getline(std::cin, line);) {
    auto new_session = client->CreateSession({});
    std::cout << get_error_code(*client) << ' ' << get_error_code(idle_session) << ' '
              << get_error_code(new_session) << std::endl;
  }
}
"""


def build_program(cluster):
    build_directory = os.path.dirname(cluster.executable)
    output_path = f"{cluster.directory}/program"
    subprocess.run(
        [
            "g++",
            "-std=c++20",
            "-x",
            "c++",
            "-",
            f"-I{build_directory}/../include",
            f"-L{build_directory}/packaging",
            "-lmendfs",
            f"-Wl,-rpath,{build_directory}/packaging",
            "-o",
            output_path,
        ],
        input=PROGRAM,
        text=True,
        check=True,
    )
    return output_path


def reproduce():
    with start_cluster(1, 0) as cluster:
        program = subprocess.Popen(
            [build_program(cluster), cluster.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

        def get_error_codes():
            print(file=program.stdin, flush=True)
            codes = dict(
                zip(
                    ("first client", "idle session", "new session"),
                    map(int, program.stdout.readline().split()),
                )
            )
            log_message("errno of Stat:", codes)
            assert codes, "the program has ended"
            return codes

        try:
            assert not any(get_error_codes().values()), "a call failed before the rebalance"
            time.sleep(5)
            cluster.add_set()
            cluster.run_mendfs("set", "drain", 0)
            assert cluster.wait_for_rebalance(150), "the rebalance did not end"
            if not IS_CONTROL:
                cluster.run_mendfs("set", "remove", 0)
                time.sleep(20)
                cluster.control_server("kill", 0, 1, 2)
            first_codes = get_error_codes()
            time.sleep(20)
            last_codes = get_error_codes()
        finally:
            program.kill()
        return (
            any([*first_codes.values(), *last_codes.values()]),
            f"errno of Stat, 20 s after the first attempt: {last_codes}",
        )


run_reproduction(reproduce)
