"""Through the kernel's NFS server, a correctly locked write fails with EIO after a farm mount's append.

Control: the workstation's own descriptor makes the append. --sqlite adds transactions that alternate
between the mounts. See guest_gateway.py for the requirements.
"""
import fcntl
import os
import sqlite3
import sys
import time
from pathlib import Path

from gateway_cluster import IS_CONTROL
from guest_gateway import NFS_MOUNT, run_script_in_guest

BLOCK_BYTES = 4096


def overwrite_appended_block(farm_directory, name):
    """Returns an error text, or None."""
    farm_path = Path(farm_directory, name)
    farm_path.write_bytes(b"A" * BLOCK_BYTES)
    descriptor = os.open(f"{NFS_MOUNT}/{name}", os.O_RDWR)
    try:
        if IS_CONTROL:
            os.pwrite(descriptor, b"B" * BLOCK_BYTES, BLOCK_BYTES)
            os.fsync(descriptor)
        else:
            with farm_path.open("ab", buffering=0) as file:
                fcntl.lockf(file, fcntl.LOCK_EX)
                file.write(b"B" * BLOCK_BYTES)
        time.sleep(1.5)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        assert os.fstat(descriptor).st_size == 2 * BLOCK_BYTES
        os.pwrite(descriptor, b"C" * BLOCK_BYTES, BLOCK_BYTES)
        os.fsync(descriptor)
    except OSError as error:
        return f"{name}: {error}"
    finally:
        os.close(descriptor)
    return (
        None
        if farm_path.read_bytes() == b"A" * BLOCK_BYTES + b"C" * BLOCK_BYTES
        else f"{name}: wrong content"
    )


def insert_rows_alternately(farm_directory):
    """Returns the errors of 24 transactions that do not overlap."""
    Path(farm_directory, "shots.db").touch(0o666)
    directories = (NFS_MOUNT if IS_CONTROL else farm_directory, NFS_MOUNT)
    connections = [
        sqlite3.connect(f"{path}/shots.db", isolation_level=None, timeout=20) for path in directories
    ]
    connections[0].execute("create table shots(number, text)")
    errors = []
    for index in range(24):
        try:
            connections[index % 2].execute("insert into shots values (?, ?)", (index, "x" * 700))
        except sqlite3.Error as error:
            errors.append(f"SQLite insert {index}: {error}")
    return errors


def main(cluster):
    errors = [overwrite_appended_block(cluster.mounts[0], f"scene{index}") for index in range(3)]
    errors = [error for error in errors if error]
    if "--sqlite" in sys.argv:
        errors += insert_rows_alternately(cluster.mounts[0])
    return bool(errors), "; ".join(errors) or "all writes succeeded"


run_script_in_guest(main)
