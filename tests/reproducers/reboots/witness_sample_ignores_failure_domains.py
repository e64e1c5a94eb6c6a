"""A shutdown samples 8 servers before it checks their failure domains, and so misses the third witness.

The members are in rack0 to rack2, as are 15 spares, and one spare is in rack3. All of them run. In each round
server 0 reboots, and server 1 is down when it returns. In the control all spares are in rack3.
"""
from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

SPARE_COUNT = 16


class SharedRackCluster(Cluster):
    def run(self, *arguments, **keywords):
        if arguments[:2] == ("format", "cluster"):
            arguments = arguments[:6] + tuple(
                f"--spare={self.host}:{7003 + index}=rack{3 if IS_CONTROL or index == 0 else index % 3}"
                for index in range(SPARE_COUNT)
            )
        return super().run(*arguments, **keywords)


def reproduce():
    with SharedRackCluster(spare_count=SPARE_COUNT) as cluster:
        cluster.put("/frame", b"content")
        for round_index in range(8):
            cluster.wait_for_heal()
            log(f"round {round_index}: exit status", cluster.shut_down_machine(0))
            cluster.kill(1)
            cluster.start(0)
            if not wait_until(lambda: cluster.get("/frame") == b"content", 25):
                log(cluster.run("status").text.split("Sets:")[0])
                return f"the set is down after reboot {round_index}, although the spare in rack3 runs"
            cluster.start(1)
            cluster.wait_until_voting(0, 1, 2)


run_script(reproduce)
