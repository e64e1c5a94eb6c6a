"""With root_squash and fs.protected_hardlinks=1, root hard-links another user's private set-uid file.

--control makes the call as user 65534, as which root must act.
"""

import os
import subprocess

from local_cluster import IS_CONTROL, read_file, run_script, run_shell, start_cluster, write_file


def main():
    if read_file("/proc/sys/fs/protected_hardlinks").strip() != b"1":
        raise RuntimeError("fs.protected_hardlinks must be 1")
    with start_cluster() as cluster:
        path = f"{cluster.mounts[0]}/tool"
        write_file(path, b"private")
        os.chown(path, 2001, 2001)
        os.chmod(path, 0o4700)
        squashed = f"{cluster.directory}/squashed"
        os.mkdir(squashed)
        cluster.run_mendfs("mount", "-o", "root_squash", squashed)
        try:
            result = run_shell(f"ln {squashed}/tool {squashed}/copy", 65534 if IS_CONTROL else 0)
        finally:
            subprocess.run(["umount", "--lazy", squashed])
        return result.returncode == 0, f"ln exits with {result.returncode} {result.stderr.strip()}"


run_script(main)
