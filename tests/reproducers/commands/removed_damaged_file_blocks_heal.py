"""Removing a file with lost data, as the manual says, leaves its set degraded if its project has a trash.

Two disks die, and the survivor's copy of one frame is damaged. After `server recover`, `repair` and `rm`,
`heal wait` never returns, and `check-stop` refuses every reboot. --control has no trash.
"""
import glob
import json

from operator_cluster import IS_CONTROL, Cluster, SetupError, log, run_script, wait_until


def destroy_content(directory, content):
    for path in glob.glob(f"{directory}/mendfs-store/segments/*.segment"):
        with open(path, "r+b") as file:
            offset = file.read().find(content[65536:65600])
            if offset >= 0:
                file.seek(offset)
                file.write(b"x" * 65536)
                return
    raise SetupError("no segment has the frame")


def reproduce():
    with Cluster(capacity_bytes=256 << 20) as cluster:
        cluster.run("mkdir", "/show", check=True)
        cluster.run("project", "set", "/show", "--trash-seconds", 0 if IS_CONTROL else 604800, check=True)
        files = cluster.put_files("show/frame", 12, 500_000)
        cluster.wait_for_heal()
        cluster.kill(1, 2)
        cluster.stop(0)
        destroy_content(cluster.get_directory(0), files["/show/frame0"])
        cluster.wipe(1)
        cluster.wipe(2)
        cluster.start(1, 2)
        wait_until(
            lambda: not cluster.run_offline("server", "recover", "--accept-data-loss", index=0).returncode,
            30,
            "server recover refuses",
        )
        cluster.start(0)
        wait_until(lambda: [state for _, state in cluster.get_members()] == ["voting"] * 3, 60, "no quorum")
        cluster.run("repair", check=True)
        if not isinstance(cluster.get("/show/frame0"), str):
            raise SetupError("the frame is still readable")
        cluster.run("rm", "/show/frame0", check=True)
        result = cluster.run("heal", "wait", "--timeout", 30)
        if result.returncode == 0:
            return None
        log(cluster.run("server", "check-stop", "--index", 1, "--timeout", 2).text)
        log(cluster.get_status()["problems"])
        log([file["paths"] for file in json.loads(cluster.run("fsck", "--json").stdout)["damaged_files"]])
        return f"after the removal: {result.text.splitlines()[-1]}"


run_script(reproduce)
