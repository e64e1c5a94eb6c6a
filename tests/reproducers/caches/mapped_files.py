"""Maps many files of one page each, at consecutive addresses."""
import concurrent.futures
import contextlib
import ctypes
import mmap
import os
import time

from local_cluster import (LIBC, MADV_POPULATE_READ, MAP_FIXED, PAGE_BYTES, list_resident_pages, load_bytes,
                           map_file)

THREAD_COUNT = 16
DIRECTORY_COUNT = 16


def run_in_threads(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(function, arguments))


def get_notifier_pid(mount_pid):
    with open(f"/proc/{mount_pid}/task/{mount_pid}/children") as file:
        return int(file.read().split()[0])


def set_notifier_priority(mount_pid, is_raised):
    """Only for the thread that receives the deadlines. Without it, a busy machine ends most leases during the
    set-up.
    """
    policy = os.SCHED_FIFO | os.SCHED_RESET_ON_FORK if is_raised else os.SCHED_OTHER
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(get_notifier_pid(mount_pid), policy, os.sched_param(int(is_raised)))


class MappedFiles:
    def __init__(self, reader_mount, writer_mount, file_count):
        self.reader_mount, self.writer_mount, self.file_count = reader_mount, writer_mount, file_count
        for index in range(DIRECTORY_COUNT):
            os.mkdir(f"{writer_mount}/{index}")
        self.region = map_file(-1, file_count * PAGE_BYTES, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        self.inode_numbers = run_in_threads(self.create_and_map, range(file_count))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        LIBC.munmap(ctypes.c_void_p(self.region), ctypes.c_size_t(self.file_count * PAGE_BYTES))

    def create_and_map(self, index):
        with open(f"{self.writer_mount}/{index % DIRECTORY_COUNT}/{index}", "wb") as file:
            file.write(b"A" * PAGE_BYTES)
        with open(f"{self.reader_mount}/{index % DIRECTORY_COUNT}/{index}", "rb") as file:
            map_file(
                file.fileno(),
                PAGE_BYTES,
                mmap.PROT_READ,
                mmap.MAP_SHARED | MAP_FIXED,
                self.region + index * PAGE_BYTES,
            )
            return os.fstat(file.fileno()).st_ino

    def read_all_pages(self):
        length = self.file_count // THREAD_COUNT * PAGE_BYTES
        run_in_threads(
            lambda index: LIBC.madvise(
                ctypes.c_void_p(self.region + index * length), ctypes.c_size_t(length), MADV_POPULATE_READ
            ),
            range(THREAD_COUNT),
        )

    def list_cached_files(self):
        """Returns their indexes, in the order of the inode numbers."""
        return sorted(list_resident_pages(self.region, self.file_count), key=self.inode_numbers.__getitem__)

    def fill_cache(self):
        for _ in range(4):
            self.read_all_pages()
            if len(self.list_cached_files()) > self.file_count * 0.6:
                break
        # Afterwards all leases have the deadline of the same renewal.
        time.sleep(0.45)

    def write_and_check(self, index, stale_durations):
        """Writes through the other mount. Appends for how long the mapping has shown the old bytes
        afterwards, if at all.
        """
        with open(f"{self.writer_mount}/{index % DIRECTORY_COUNT}/{index}", "r+b", buffering=0) as file:
            expected = os.urandom(8)
            file.write(expected)
            acknowledgment_time = time.monotonic()
            stale_time = None
            while (
                load_bytes(self.region + index * PAGE_BYTES, 8) != expected
                and time.monotonic() < acknowledgment_time + 20
            ):
                stale_time = time.monotonic()
                time.sleep(0.002)
            if stale_time is not None:
                stale_durations.append(stale_time - acknowledgment_time)


def describe_stale_reads(stale_durations, write_count):
    return (
        f"{len(stale_durations)} of {write_count} mappings showed old bytes for up to "
        f"{max(stale_durations) * 1000:.0f} ms after the write had returned"
    )
