"""The farm benchmark, as two machines of two tasks and one verifier each."""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import MENDFS_BINARY, parse_report, run_command

FARM_LOAD = MENDFS_BINARY.with_name("farm_load")


def test_two_machines_run_every_step_and_merge(start_cluster, work_directory):
    mounts = start_cluster(set_count=2, mount_count=6).mounts
    run_command(FARM_LOAD, "prepare", mounts[0])
    start_time = time.time() + 3

    def run_machine(index):
        result = run_command(FARM_LOAD, "run", "--start-at", start_time, "--index", index, "--count", 2,
                             "--frame-size", "32K", "--write-size", "8K", "--steps",
                             "mkdir:1,assets:1,list:1,publish:2:2,scatter:2:2,create:0.1,shared:0.1,"
                             "exclusive:0.1,execute:0.1", *mounts[index::2])
        path = work_directory / f"{index}.json"
        path.write_text(result.stdout)
        return path

    with ThreadPoolExecutor(2) as executor:
        paths = list(executor.map(run_machine, range(2)))
    steps = parse_report(run_command(FARM_LOAD, "merge", *paths))["steps"]
    assert [step["completed"] + step["unstarted"] for step in steps] == [4, 4, 4, 16, 16, 4, 4, 4, 4]
    assert [step["verifications"] for step in steps[:3]] == [4, 200, 4]
    for step in steps:
        assert step["errors"] == {}
        assert step["completed_in_time"] <= step["completed"]
    for step in steps[3:5]:
        assert step["verifications"] == 2 * step["completed"]
        # Each of the four pieces needs two servers.
        assert step["requests_by_operation"]["write"] >= 8 * step["completed"]
    assert steps[0]["requests_per_completion"] > 8
    assert "expected 2" in run_command(FARM_LOAD, "merge", paths[0], check=False).stderr
    duplicate = run_command(FARM_LOAD, "merge", paths[0], paths[0], check=False)
    assert "two reports have --index 0" in duplicate.stderr


def test_wrong_answers_fail_the_run(work_directory):
    """The verifier sees another directory, and the inputs are damaged."""
    tree, other_tree = work_directory / "tree", work_directory / "other"
    run_command(FARM_LOAD, "prepare", tree)
    (tree / "tools/lib/8.py").replace(tree / "tools/lib/7.py")
    (tree / "shows/film/plates/3.exr").rename(tree / "shows/film/plates/other.exr")
    result = run_command(FARM_LOAD, "run", "--steps", "assets:0.1,list:0.1,mkdir:0.1", tree, other_tree,
                         check=False)
    assert result.returncode == 1
    steps = parse_report(result)["steps"]
    assert [step["errors"] for step in steps] == [
        {"payload_mismatch": 1}, {"listing_mismatch": 1}, {"verify_open:ENOENT": 1}]
    assert steps[2]["requests_per_completion"] is None


def test_job_times_every_call_and_verifies_every_frame(work_directory):
    """Four tasks, in two groups of racers, on a local directory."""
    run_command(FARM_LOAD, "prepare", work_directory)

    def run_step(step):
        result = run_command(FARM_LOAD, "run", "--steps", step, "--job", "test", "--frames", 20,
                             "--racers", 2, "--raced-fraction", 0.5, "--frame-size", "16K",
                             "--write-size", "8K", *[work_directory] * 5, check=False)
        return parse_report(result)["steps"][0]

    job = run_step("job:0.1")
    counts = {name: call["completed"] for name, call in job["calls"].items()}
    raced_count = counts.pop("raced_rename")
    assert 0 < raced_count < 80
    assert counts == {"create": 80, "write": 160, "close": 80, "rename": 80 - raced_count}
    assert sorted(task["task_index"] for task in job["tasks"]) == [0, 1, 2, 3]
    last_times = [job["finish_seconds"][phase][2]
                  for phase in ("first_create", "first_write", "first_close", "first_rename", "step")]
    assert last_times == sorted(last_times)
    assert len(list(work_directory.rglob("test.*"))) == 80 - raced_count / 2
    verification = run_step("verify:0.1")
    assert (verification["verifications"], verification["errors"]) == (80, {})

    first, second, *_ = work_directory.rglob("test.task0.*")
    first.rename(f"{second}.tmp0")
    assert run_step("verify:0.1")["errors"] == {"verify_open:ENOENT": 1, "verify_unexpected_file": 1}
