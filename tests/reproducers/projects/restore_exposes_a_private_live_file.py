"""A user moves a file into a private directory by link and unlink, and then writes to it. Another must not
reach it.

--control moves the file by rename.
"""

import os

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster

OWNER_ID, OTHER_ID = 2001, 2002


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.makedirs(f"{show}/shared")
        os.chmod(f"{show}/shared", 0o777)
        os.mkdir(f"{show}/private", 0o700)
        os.chown(f"{show}/private", OWNER_ID, OWNER_ID)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        move = "mv shared/notes private/" if IS_CONTROL else "ln shared/notes private/ && rm shared/notes"
        run_shell(
            f"cd {show} && umask 022 && echo public > shared/notes && {move} && echo secret > private/notes",
            OWNER_ID,
        ).check_returncode()
        if run_shell(f"cat {show}/private/notes", OTHER_ID).returncode == 0:
            raise RuntimeError("private/notes is readable before the restore")
        result = cluster.run_mendfs("trash", "restore", "/show/shared/notes", user_id=OTHER_ID, check=False)
        print("trash restore:", result.stdout.strip(), result.stderr.strip())
        run_shell(f"echo later secret >> {show}/private/notes", OWNER_ID).check_returncode()
        content = run_shell(f"cat {show}/shared/notes", OTHER_ID).stdout
        return "secret" in content, f"user {OTHER_ID} reads {content!r}"


run_script(main)
