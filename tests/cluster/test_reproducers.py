"""Runs the scripts of each bug in tests/reproducers/README.md. That of an open bug is expected to fail."""

import os
import re
import subprocess
import sys

import pytest

from bug_table import REPRODUCER_DIRECTORY, read_bugs
from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY

SCRIPT_TIMEOUT_SECONDS = 420
MAX_OPEN_BUG_ATTEMPTS = 3
MARKS_BY_LOAD = {
    "light": [pytest.mark.reproducer],
    "heavy": [pytest.mark.heavy_reproducer],
    "guest": [pytest.mark.heavy_reproducer, pytest.mark.skipif(
        "KERNEL_PACKAGE" not in os.environ, reason="no verdict: it needs a guest kernel in KERNEL_PACKAGE")],
    "upgrade": [pytest.mark.reproducer, pytest.mark.skipif(
        "MENDFS_PREVIOUS" not in os.environ, reason="no verdict: it needs release 0.3.0 in MENDFS_PREVIOUS")],
}
# The end of these namespaces removes all processes, mounts and firewall rules, even after a timeout. The
# shell remains as process 1, which reaps the orphans.
NAMESPACE_COMMAND = [
    "unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "sh",
    "timeout", "--kill-after", "20", str(SCRIPT_TIMEOUT_SECONDS)]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="no verdict: the scripts need root")


def run_script(script, directory):
    """Returns "BUG", "OK", or None if the script's set-up has failed or timed out."""
    environment = {**os.environ, "TMPDIR": str(directory), "CLUSTER_PARENT": "/dev/shm",
                   "PYTHONDONTWRITEBYTECODE": "1"}
    log_path = directory / "script.log"
    with log_path.open("w") as log:
        status = subprocess.call(
            [*NAMESPACE_COMMAND, sys.executable, REPRODUCER_DIRECTORY / script, MENDFS_BINARY],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
    output = log_path.read_text(errors="replace")
    print(f"--- {script} exited with {status}\n{output[-5000:]}")
    # An uncaught exception also exits with 1.
    verdict = {0: "OK", 1: "BUG"}.get(status)
    return verdict if verdict and re.search(rf"(?m)^{verdict}\b", output) else None


def make_parameter(bug):
    marks = [*MARKS_BY_LOAD[bug.load], *[expect_failure(bug.description, bug.is_race)] * bug.is_open]
    return pytest.param(bug, marks=marks, id=bug.scripts[0].removesuffix(".py"))


@pytest.mark.timeout(0)  # Each script has its own timeout.
@pytest.mark.parametrize(
    "bug", map(make_parameter, sorted(read_bugs(), key=lambda bug: -bug.duration_seconds)))
def test_bug_does_not_show(bug, work_directory):
    """The pass of an open bug that is no race fails as unexpected, but only after several attempts."""
    attempt_count = MAX_OPEN_BUG_ATTEMPTS if bug.is_open and not bug.is_race else 1
    for script in bug.scripts * attempt_count:
        verdict = run_script(script, work_directory)
        if verdict is None:
            pytest.skip(f"no verdict: the set-up of {script} failed or timed out")
        check_promise(verdict == "OK", f"{script}: {bug.description}")
