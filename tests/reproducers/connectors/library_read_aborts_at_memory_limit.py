"""ReadFile of a file that exceeds the program's memory limit aborts the program instead of returning ENOMEM.

Control: the limit exceeds the file's size.
"""
import resource
import subprocess

from gateway_cluster import IS_CONTROL, run_script, start_cluster
from library_program import compile_program

SOURCE = r"""
#include <mendfs/blocking_client.h>
#include <sys/resource.h>
#include <fstream>
#include <iostream>

int main(int, char** arguments) {
  auto client = mendfs::BlockingClient::Connect(arguments[1]).value();
  const size_t headroom_bytes = std::stoul(arguments[2]) << 20U;
  if (headroom_bytes == 0) return client.PublishFile("/frame", std::string(200 << 20, 'x')) ? 0 : 3;
  client.Read(client.Open("/frame").value(), 0, 100).value();
  std::ifstream statistics("/proc/self/statm");
  size_t data_page_count = 0;
  for (int index = 0; index < 6; ++index) statistics >> data_page_count;
  const rlimit limit{data_page_count * 4096 + headroom_bytes, RLIM_INFINITY};
  setrlimit(RLIMIT_DATA, &limit);
  const auto content = client.ReadFile("/frame");
  return content || content.error().code == ENOMEM ? 0 : 3;
}
"""


def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with start_cluster(set_count=1, mount_count=0) as cluster:
        program = compile_program(cluster.directory, SOURCE)
        subprocess.run([program, cluster.config, "0"], check=True, timeout=100)
        headrooms = [2000] if IS_CONTROL else range(2, 122, 2)
        failures = {}
        for headroom in headrooms:
            result = subprocess.run([program, cluster.config, str(headroom)], capture_output=True, timeout=60)
            if result.returncode != 0:
                failures[headroom] = result.returncode
        return (
            bool(failures),
            f"{len(failures)} of {len(headrooms)} runs failed; exit codes by free MiB: {failures}",
        )


run_script(main)
