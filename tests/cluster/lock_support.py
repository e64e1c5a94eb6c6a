"""Shared by the tests of file locks."""

import fcntl
import os
import signal
import struct
from pathlib import Path

from posix_support import open_descriptor

FLOCK_FORMAT = "hhqqi4x"
LOCK_APIS = ["flock", "posix", "ofd"]
SHARED, EXCLUSIVE, UNLOCKED = fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK


def call_fcntl(descriptor: int, command: int, lock_type: int, start: int, length: int) -> tuple[int, ...]:
    request = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    return struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, command, request))


def set_lock(descriptor: int, lock_type: int, api: str = "posix", start: int = 0, length: int = 0,
             is_blocking: bool = False) -> None:
    if api == "flock":
        operation = {SHARED: fcntl.LOCK_SH, EXCLUSIVE: fcntl.LOCK_EX, UNLOCKED: fcntl.LOCK_UN}[lock_type]
        fcntl.flock(descriptor, operation | (0 if is_blocking else fcntl.LOCK_NB))
    else:
        commands = {"posix": (fcntl.F_SETLK, fcntl.F_SETLKW), "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)}
        call_fcntl(descriptor, commands[api][is_blocking], lock_type, start, length)


def is_locked(path: Path | str, api: str = "posix") -> bool:
    """Probes with a new description. On the holder's mount, closing it releases the holder's POSIX locks."""
    with open_descriptor(path) as descriptor:
        try:
            set_lock(descriptor, EXCLUSIVE, api)
        except BlockingIOError:
            return True
        set_lock(descriptor, UNLOCKED, api)
        return False


def evict_lock(mount_process_id: int, path: Path) -> None:
    with open_descriptor(path) as successor:
        os.kill(mount_process_id, signal.SIGSTOP)
        try:
            fcntl.lockf(successor, fcntl.LOCK_EX)
        finally:
            os.kill(mount_process_id, signal.SIGCONT)
