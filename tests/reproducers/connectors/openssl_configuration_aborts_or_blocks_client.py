"""The host's openssl.cnf aborts a client (FIPS properties), or keeps it from every server (MaxProtocol).

A clear error is accepted for FIPS. Control: an empty configuration.
"""
import os
import resource
import subprocess
from pathlib import Path

from gateway_cluster import EXECUTABLE, IS_CONTROL, run_script, start_cluster

HEADER = "openssl_conf = initialization\n[initialization]\n"
CONFIGURATIONS = {
    "fips": "alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes\n",
    "max_protocol": "ssl_conf = ssl\n[ssl]\nsystem_default = defaults\n[defaults]\nMaxProtocol = TLSv1.2\n",
}


def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with start_cluster(set_count=1, mount_count=0) as cluster:
        failures = []
        for name, text in CONFIGURATIONS.items():
            path = Path(cluster.directory, f"{name}.cnf")
            path.write_text("" if IS_CONTROL else HEADER + text)
            for executable in filter(os.path.exists, (EXECUTABLE, f"{EXECUTABLE}_static")):
                result = subprocess.run(
                    [executable, "ls", "--config", cluster.config, "/"],
                    capture_output=True,
                    text=True,
                    timeout=60,
                    env={**os.environ, "OPENSSL_CONF": str(path)},
                )
                print(name, result.returncode, result.stderr[:200].strip())
                if result.returncode < 0 or "no quorum" in result.stderr:
                    failures.append(
                        f"{os.path.basename(executable)} with {name}: exit code {result.returncode}"
                    )
        return bool(failures), "; ".join(failures) or "no abort and no false outage"


run_script(main)
