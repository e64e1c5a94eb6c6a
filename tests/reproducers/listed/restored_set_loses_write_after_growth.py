"""A backup from before the first `set add`, started with its own cluster.toml, acknowledges a write and then
loses it.

The added set starts after the restored one. The control starts the restored servers with the current
cluster.toml.
"""
import shutil
import subprocess
import time

from process_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def reproduce():
    with Cluster() as cluster:
        paths = [f"/frame{index}" for index in range(30)]
        for path in paths:
            cluster.put(path, b"backup")
        cluster.wait_for_heal()
        cluster.stop(0, 1, 2)
        subprocess.run(
            ["cp", "-a", f"{cluster.directory}/servers", f"{cluster.directory}/backup"], check=True
        )
        old_config = shutil.copy(cluster.config, f"{cluster.directory}/conf/old.toml")
        cluster.start(0, 1, 2)
        cluster.wait_until_healthy()
        cluster.run(
            "set",
            "add",
            *(f"{cluster.host}:{7000 + index}=rack{index % 3}" for index in (3, 4, 5)),
            check=True,
        )
        for index in (3, 4, 5):
            cluster.run_offline("format", "server", index=index, check=True)
        cluster.start(3, 4, 5)
        cluster.run("rebalance", "wait", "--timeout", 150, check=True, timeout=180)
        path = next(path for path in paths if cluster.locate(path)["entry"]["set"] == 1)
        cluster.put(path, b"after growth")
        cluster.stop(*range(6))
        config = cluster.config if IS_CONTROL else old_config
        for index in range(3):
            cluster.wipe(index)
            shutil.move(f"{cluster.directory}/backup/{index}", cluster.get_directory(index))
            result = cluster.run_offline("server", "adopt", "--set-count", 2, index=index, config=config)
            if result.returncode:
                return log("adopt refuses:", result.text)
        cluster.start(0, 1, 2, config=config)
        wait_until(lambda: isinstance(cluster.get(path, config=old_config), bytes), 20)
        early_content = cluster.get(path, config=old_config)
        is_acknowledged = cluster.put(path, b"after restore", check=False, config=old_config).returncode == 0
        cluster.start(3, 4, 5)
        time.sleep(25)
        late_content, status = cluster.get(path, config=old_config), cluster.run("status")
        log(f"read: {early_content}; put acknowledged: {is_acknowledged}; later read: {late_content}")
        log(f"status exits with {status.returncode}:", status.text.split("Sets:")[0])
        if early_content == b"backup" or (is_acknowledged and late_content != b"after restore"):
            return (
                f"read {early_content}; put acknowledged: {is_acknowledged}; the file then has {late_content}"
            )


run_script(reproduce)
