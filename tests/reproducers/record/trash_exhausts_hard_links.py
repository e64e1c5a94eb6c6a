"""In a project with a trash, jobs link one file 500 times into their directory, which is then removed. The
file never has over 501 names, so no `link` may fail, and each removed name must be in the trash.

--control runs 3 jobs instead of 17.
"""
import json
import os

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

JOB_COUNT, LINK_COUNT = 3 if IS_CONTROL else 17, 500


def reproduce():
    with start_cluster(1, 1) as cluster:

        def run_command(*arguments):
            return cluster.run_mendfs(*arguments, "--config", cluster.config)

        project, failure, removed_count = f"{cluster.mounts[0]}/show", None, 0
        os.mkdir(project)
        run_command("project", "set", "/show", "--trash-seconds", 604800)
        with open(f"{project}/texture", "w") as file:
            file.write("content")
        for job_index in range(JOB_COUNT):
            os.mkdir(f"{project}/job{job_index}")
            try:
                for index in range(LINK_COUNT):
                    os.link(f"{project}/texture", f"{project}/job{job_index}/{index}")
                    removed_count += 1
            except OSError as error:
                failure = f"{error.strerror} at a link count of {os.stat(f'{project}/texture').st_nlink}"
            run_command("rm", "-r", f"/show/job{job_index}")
        kept_count = sum(
            item["type"] != "directory"
            for item in json.loads(run_command("trash", "list", "/show", "--json").stdout)["items"]
        )
        return (
            failure is not None or kept_count != removed_count,
            f"link: {failure or 'no error'}; the trash has {kept_count} of {removed_count} removed names",
        )


run_reproduction(reproduce, 290)
