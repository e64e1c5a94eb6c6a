"""A name that `get -a` has backed up as its argument stays in its parent's list of removed names.

--control omits the backup while the names are absent.
"""
from operator_cluster import IS_CONTROL, Cluster, log, run_script


def reproduce():
    with Cluster() as cluster:
        backup = f"{cluster.directory}/backup"
        cluster.run("mkdir", "/show", "/show/shot", check=True)
        for path in ("/show/shot/frame", "/show/edit"):
            cluster.put(path, b"first")
        cluster.run("get", "-a", "/show", backup, check=True)
        cluster.run("rm", "-r", "/show/shot", "/show/edit", check=True)
        if not IS_CONTROL:
            cluster.run("get", "-a", "/show", backup, check=True)
        cluster.run("mkdir", "/show/shot", check=True)
        for path in ("/show/shot/frame", "/show/edit"):
            cluster.put(path, b"rendered again")
        cluster.run("get", "-a", "/show/shot", f"{backup}/shot", check=True)
        cluster.run("get", "-a", "/show/edit", backup, check=True)
        log(cluster.run("put", "-a", backup, "/restored", check=True).text)
        expected = {path: b"rendered again" for path in ("/restored/shot/frame", "/restored/edit")}
        wrong_files = cluster.list_wrong_files(expected)
        return f"the restore has exited with 0, and {wrong_files}" if wrong_files else None


run_script(reproduce)
