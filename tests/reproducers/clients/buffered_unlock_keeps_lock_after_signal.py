"""With buffered_writes and outage_timeout, a signal in an outage fails an unlock, and the lock stays held.

docs/locks.md says that unlocking a whole file always releases. --control omits buffered_writes.
"""
import ctypes
import errno
import fcntl
import os
import signal
import subprocess

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

LIBC = ctypes.CDLL(None, use_errno=True)


def find_bug():
    signal.signal(signal.SIGALRM, lambda *_: None)
    with start_cluster() as cluster:
        options = "outage_timeout=900" + ("" if IS_CONTROL else ",buffered_writes")
        holder = cluster.add_mount("holder", options)
        other = cluster.add_mount("other", "outage_timeout=900")
        with open(f"{holder}/table", "wb", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if IS_CONTROL:
                file.write(b"record")
            cluster.signal_servers(signal.SIGSTOP, 0, 1)
            if not IS_CONTROL:
                file.write(b"record")
            signal.alarm(4)
            has_failed = LIBC.flock(file.fileno(), fcntl.LOCK_UN) != 0
            outcome = errno.errorcode[ctypes.get_errno()] if has_failed else "success"
            cluster.signal_servers(signal.SIGCONT, 0, 1)
            os.fsync(file.fileno())
            if subprocess.run(["flock", "--timeout", "20", f"{other}/table", "true"]).returncode == 1:
                return f"the unlock gave {outcome}, and the lock was still held 20 s after the outage"
            print(f"the unlock gave {outcome}")
    return None


run_reproduction(find_bug)
