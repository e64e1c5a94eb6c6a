"""User 2002 takes the name of a removed directory of user 2001, in a sticky directory. Root then restores it.

User 2002 must not be able to replace the restored file. --control leaves out the mkdir of user 2002.
"""

import os

from local_cluster import IS_CONTROL, read_file, run_script, run_shell, start_cluster

OWNER_ID, OTHER_ID = 2001, 2002


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        os.chmod(show, 0o1777)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        run_shell(
            f"cd {show} && umask 022 && mkdir tools && echo original > tools/render.sh && rm -r tools",
            OWNER_ID,
        ).check_returncode()
        if not IS_CONTROL:
            run_shell(f"mkdir -m 777 {show}/tools", OTHER_ID).check_returncode()
        result = cluster.run_mendfs("trash", "restore", "/show/tools", check=False)
        print(f"trash restore exits with {result.returncode}:", result.stdout.strip(), result.stderr.strip())
        if not os.path.exists(f"{show}/tools/render.sh"):
            return False, "the file was not restored into that directory"
        status = os.stat(f"{show}/tools")
        run_shell(f"cd {show}/tools && echo changed > new && mv -f new render.sh", OTHER_ID)
        content = read_file(f"{show}/tools/render.sh")
        return (
            content != b"original\n",
            (
                f"the directory has owner {status.st_uid} and mode {status.st_mode & 0o7777:o}, and the file"
                f" {content!r}"
            ),
        )


run_script(main)
