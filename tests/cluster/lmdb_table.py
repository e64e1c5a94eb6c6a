"""The calls with which LMDB opens its lock table."""

import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

from kernel_support import map_file, unmap_file
from local_cluster import get_error_code

TABLE_BYTES = 8192
TABLE_MAGIC = 0xBEEFC0DE


def use_table(path: Path, magic: int = TABLE_MAGIC) -> Iterator[int]:
    """Makes the calls of mdb_env_open. Yields the errno of each lock, and then the id of a transaction."""
    with open(os.open(path, os.O_RDWR | os.O_CREAT), "r+b") as file:
        exclusive_code = get_error_code(lambda: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1))
        yield exclusive_code
        if exclusive_code == 0:
            file.truncate(TABLE_BYTES)
            table = map_file(file.fileno(), TABLE_BYTES)
            struct.pack_into("II", table, 0, magic, 0)
        yield get_error_code(lambda: fcntl.lockf(file, fcntl.LOCK_SH, 1))
        if exclusive_code != 0:
            table = map_file(file.fileno(), TABLE_BYTES)
        transaction_id = struct.unpack_from("I", table, 4)[0] + 1
        struct.pack_into("I", table, 4, transaction_id)
        yield transaction_id
        unmap_file(table)
