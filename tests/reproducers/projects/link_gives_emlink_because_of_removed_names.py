"""Jobs hard-link one file under 64 names and remove those again. The file never has more than 65 links.

--control leaves the trash off.
"""

import os

from local_cluster import IS_CONTROL, get_outcome, run_script, start_cluster, write_file

JOB_COUNT = 135
NAME_COUNT = 64


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 0 if IS_CONTROL else 604800)
        write_file(f"{show}/texture", b"texture")
        for job_index in range(JOB_COUNT):
            paths = [f"{show}/job{job_index}-{index}" for index in range(NAME_COUNT)]
            for path in paths:
                if (outcome := get_outcome(os.link, f"{show}/texture", path)) is not None:
                    return (
                        True,
                        (
                            f"link gives {outcome} in job {job_index}, at"
                            f" st_nlink={os.stat(f'{show}/texture').st_nlink}"
                        ),
                    )
            for path in paths:
                os.unlink(path)
        return False, f"{JOB_COUNT * NAME_COUNT} links were made and removed"


run_script(main)
