"""While one set has no quorum, Samba lists directories as empty or incomplete, and existing frames as absent.

An error is a correct answer, and so is a wait: the set returns after 40 s. Control: only one server is
killed.
"""
import multiprocessing
import os
import time

from gateway_cluster import (EXECUTABLE, GATEWAY_MOUNT, IS_CONTROL, SAMBA_MOUNT_OPTIONS, connect_smb,
                             publish_file, run_command, run_script, start_cluster)

SHARE_URL = "smb://127.0.0.1/frames"
DIRECTORY_COUNT, FRAME_COUNT = 8, 6


def is_share_accessible():
    try:
        connect_smb().opendir(SHARE_URL).getdents()
    except Exception:
        return False
    return True


def main():
    import smbc

    with start_cluster(set_count=3) as cluster:
        os.umask(0)
        for directory_index in range(DIRECTORY_COUNT):
            os.mkdir(f"{cluster.mounts[0]}/shot{directory_index}")
            for index in range(FRAME_COUNT):
                publish_file(f"{cluster.mounts[0]}/shot{directory_index}/frame{index}", b"pixels")
        cluster.start_gateway_mount()
        cluster.start_samba()
        # A share that accepts a mount with the default options must give right answers with it.
        if not is_share_accessible():
            run_command("umount", "--lazy", GATEWAY_MOUNT)
            cluster.start_gateway_mount(SAMBA_MOUNT_OPTIONS)
        client = connect_smb()
        client.opendir(SHARE_URL).getdents()
        # The root directory must stay readable, so the outage is that of the last set.
        server_indexes = [6] if IS_CONTROL else [6, 7]
        for index in server_indexes:
            run_command(EXECUTABLE, "cluster", "kill", cluster.directory, index)

        def restart():
            return [
                run_command(EXECUTABLE, "cluster", "start", cluster.directory, index)
                for index in server_indexes
            ]

        restarter = multiprocessing.Process(target=lambda: (time.sleep(40), restart()))
        restarter.start()
        time.sleep(2)
        short_listings, absent_count, error_count = [], 0, 0
        for directory_index in range(DIRECTORY_COUNT):
            url = f"{SHARE_URL}/shot{directory_index}"
            try:
                names = [
                    entry.name for entry in client.opendir(url).getdents() if entry.name.startswith("frame")
                ]
                if len(names) != FRAME_COUNT:
                    short_listings.append(len(names))
            except Exception:
                error_count += 1
            for index in range(FRAME_COUNT):
                try:
                    client.open(f"{url}/frame{index}").close()
                except smbc.NoEntryError:
                    absent_count += 1
                except Exception:
                    error_count += 1
        restarter.kill()
        return (
            bool(short_listings or absent_count),
            (
                f"{len(short_listings)} of {DIRECTORY_COUNT} listings succeeded with {short_listings} of"
                f" {FRAME_COUNT} frames; {absent_count} opens gave ENOENT; {error_count} calls gave another"
                " error"
            ),
        )


run_script(main)
