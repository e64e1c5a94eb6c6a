"""Processes that make calls with given groups, capabilities and user namespaces."""

import ctypes
import multiprocessing
import os
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from kernel_support import LIBC
from local_cluster import get_error_code

CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID = (1 << bit for bit in range(5))
CAP_SYS_ADMIN, CAP_MKNOD = 1 << 21, 1 << 27
PR_SET_KEEPCAPS = 8
CLONE_NEWUSER = 0x10000000
CAPABILITY_VERSION = 0x20080522


@dataclass(frozen=True)
class Actor:
    user_id: int  # Also the primary group id.
    group_ids: tuple[int, ...] = ()
    capability_mask: int | None = None  # The default is what the ids give.
    # If set, the actor has every capability in a user namespace that maps this many ids from user_id.
    mapped_id_count: int = 0


def serve_calls(actor: Actor, connection: Connection) -> None:
    LIBC.prctl(PR_SET_KEEPCAPS, int(actor.capability_mask is not None), 0, 0, 0)
    os.umask(0)
    os.setgroups(actor.group_ids)
    os.setresgid(*[actor.user_id] * 3)
    os.setresuid(*[actor.user_id] * 3)
    if actor.capability_mask is not None:
        header = ctypes.create_string_buffer(struct.pack("Ii", CAPABILITY_VERSION, 0))
        masks = struct.pack("6I", actor.capability_mask, actor.capability_mask, 0, 0, 0, 0)
        assert LIBC.capset(header, masks) == 0
    if actor.mapped_id_count:
        assert LIBC.unshare(CLONE_NEWUSER) == 0
    connection.send(0)
    while True:
        function, arguments = connection.recv()
        connection.send(get_error_code(lambda: function(*arguments)))


@contextmanager
def start_actor(actor: Actor) -> Iterator[Callable[..., int]]:
    """Yields a function that calls a module-level function as the actor, and returns its errno or 0."""
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.Process(target=serve_calls, args=(actor, child_connection))
    process.start()
    child_connection.close()

    def call_function(function: Callable[..., object], *arguments: object) -> int:
        connection.send((function, arguments))
        return int(connection.recv())

    try:
        connection.recv()
        id_map = f"{actor.user_id} {actor.user_id} {actor.mapped_id_count}"
        for name in ("uid_map", "gid_map") if actor.mapped_id_count else ():
            Path(f"/proc/{process.pid}/{name}").write_text(id_map)
        yield call_function
    finally:
        process.kill()
        process.join()
