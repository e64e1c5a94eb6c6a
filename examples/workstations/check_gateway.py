#!/usr/bin/env python3
"""Checks that an NFS or SMB mount and a mendfs mount see each other's changes and locks.

Both arguments name the same directory of the file system. The mendfs mount must not be the one that the
gateway exports. The checks run in a temporary subdirectory. The exit status is 1 if any of them fails.
"""

import argparse
import errno
import fcntl
import os
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

LARGE_FILE_SIZE = 12 << 20
LISTING_ENTRY_COUNT = 1000
BUSY_FRAME_COUNT = 200
BUSY_DURATION_SECONDS = 10


class CheckError(Exception):
    pass


@dataclass
class Directories:
    """One directory, by its path on each of the two mounts."""

    direct: Path
    gateway: Path
    timeout_seconds: float
    longest_delay_seconds: float = 0

    def wait_for_value(self, get_value: Callable[[], object], expected: object, description: str) -> None:
        """Polls while a client's cache may be outdated. An OSError, such as ESTALE, is not retried."""
        start_time = time.monotonic()
        while (actual := get_value()) != expected:
            delay_seconds = time.monotonic() - start_time
            self.longest_delay_seconds = max(self.longest_delay_seconds, delay_seconds)
            if delay_seconds > self.timeout_seconds:
                check_equal(actual, expected, f"{description} after {self.timeout_seconds:g} s")
            time.sleep(0.05)


def check_equal(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise CheckError(f"{description} is {actual!r:.60}, expected {expected!r:.60}")


def publish_file(path: Path, content: bytes) -> None:
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(content)
    temporary_path.replace(path)


def list_names(directory: Path) -> list[str]:
    return sorted(os.listdir(directory))


def is_lockable(path: Path) -> bool:
    with path.open("r+b") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
        except OSError as error:
            if error.errno in (errno.EACCES, errno.EAGAIN):
                return False
            raise
        fcntl.lockf(file, fcntl.LOCK_UN, 1)
        return True


def check_large_file(directories: Directories) -> None:
    content = os.urandom(LARGE_FILE_SIZE)
    (directories.gateway / "upload").write_bytes(content)
    check_equal((directories.direct / "upload").read_bytes(), content, "the uploaded file")
    (directories.direct / "download").write_bytes(content)
    check_equal((directories.gateway / "download").read_bytes(), content, "the downloaded file")


def check_publish_through_gateway(directories: Directories) -> None:
    for content in (b"version 1", b"version 2"):
        publish_file(directories.gateway / "frame", content)
        check_equal((directories.direct / "frame").read_bytes(), content, "the frame")


def check_republished_frame(directories: Directories) -> None:
    publish_file(directories.direct / "frame", b"version 1")
    check_equal((directories.gateway / "frame").read_bytes(), b"version 1", "the frame")
    for content in (b"version 2", b"version 3"):
        publish_file(directories.direct / "frame", content)
        directories.wait_for_value((directories.gateway / "frame").read_bytes, content, "the frame")


def check_overwritten_open_file(directories: Directories) -> None:
    (directories.direct / "scene").write_bytes(b"version 1")
    # An open descriptor keeps the client's oplock or lease.
    with (directories.gateway / "scene").open("rb") as file:
        check_equal(file.read(), b"version 1", "the file")
        (directories.direct / "scene").write_bytes(b"version 2")
        directories.wait_for_value((directories.gateway / "scene").read_bytes, b"version 2", "the file")


def check_created_and_removed_name(directories: Directories) -> None:
    check_equal(list_names(directories.gateway), [], "the listing")
    check_equal((directories.gateway / "frame").exists(), False, "the existence of the name")
    publish_file(directories.direct / "frame", b"pixels")
    directories.wait_for_value((directories.gateway / "frame").exists, True, "the existence of the name")
    directories.wait_for_value(lambda: list_names(directories.gateway), ["frame"], "the listing")
    (directories.direct / "frame").unlink()
    directories.wait_for_value(lambda: list_names(directories.gateway), [], "the listing")


def check_moved_directory(directories: Directories) -> None:
    (directories.direct / "work/shot").mkdir(parents=True)
    publish_file(directories.direct / "work/shot/frame", b"pixels")
    check_equal((directories.gateway / "work/shot/frame").read_bytes(), b"pixels", "the frame")
    (directories.direct / "work/shot").rename(directories.direct / "shot")
    directories.wait_for_value(lambda: list_names(directories.gateway), ["shot", "work"], "the listing")
    check_equal((directories.gateway / "shot/frame").read_bytes(), b"pixels", "the moved frame")


def check_tree_listing(directories: Directories) -> None:
    """A client must not take a directory's link count of 1 for the absence of subdirectories."""
    subdirectory = Path("show/sequence/shot")
    (directories.direct / subdirectory).mkdir(parents=True)
    expected_paths = [subdirectory / f"frame.{index:04}.exr" for index in range(LISTING_ENTRY_COUNT)]
    for path in expected_paths:
        (directories.direct / path).touch(exist_ok=False)
    paths = sorted(path.relative_to(directories.gateway) for path in directories.gateway.rglob("*.exr"))
    check_equal(len(paths), len(expected_paths), "the number of files")
    check_equal(paths, expected_paths, "the list of files")


def check_listing_during_publishes(directories: Directories) -> None:
    names = [f"frame.{index:04}.exr" for index in range(BUSY_FRAME_COUNT)]
    for name in names:
        (directories.direct / name).touch(exist_ok=False)

    def republish_frames() -> None:
        end_time = time.monotonic() + BUSY_DURATION_SECONDS
        while time.monotonic() < end_time:
            publish_file(directories.direct / random.choice(names), b"pixels")

    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(republish_frames)
        while not publisher.done():
            listed_names = [name for name in list_names(directories.gateway) if name.endswith(".exr")]
            check_equal(len(listed_names), len(names), "the number of listed frames")
        publisher.result()


def check_locks(directories: Directories) -> None:
    (directories.direct / "lock").write_bytes(b"x")
    paths = [directories.direct / "lock", directories.gateway / "lock"]
    for locked_path, other_path in (paths, paths[::-1]):
        with locked_path.open("r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
            if is_lockable(other_path):
                raise CheckError(f"{other_path} can be locked while {locked_path} is locked")
            fcntl.lockf(file, fcntl.LOCK_UN, 1)
            if not is_lockable(other_path):
                raise CheckError(f"{other_path} cannot be locked after the unlock of {locked_path}")


CHECKS = (check_large_file, check_publish_through_gateway, check_republished_frame,
          check_overwritten_open_file, check_created_and_removed_name, check_moved_directory,
          check_tree_listing, check_listing_during_publishes, check_locks)


def run_check(check: Callable[[Directories], None], directories: Directories) -> bool:
    """Prints the result, and returns whether the check has passed."""
    name = check.__name__.removeprefix("check_").replace("_", " ")
    try:
        check(directories)
    except (CheckError, OSError) as error:
        print(f"FAILED  {name}: {error}", flush=True)
        return False
    delay_seconds = directories.longest_delay_seconds
    print(f"ok      {name}" + (f" (outdated for {delay_seconds:.1f} s)" if delay_seconds else ""), flush=True)
    return True


def run_checks(root: Directories) -> bool:
    # The gateway may map the caller to another user, so all users may write.
    os.umask(0)
    root.direct.chmod(0o777)
    for check in CHECKS:
        (root.direct / check.__name__).mkdir()
    root.wait_for_value(root.gateway.is_dir, True, f"the existence of {root.gateway}")
    return all([run_check(check, Directories(root.direct / check.__name__, root.gateway / check.__name__,
                                             root.timeout_seconds)) for check in CHECKS])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mendfs_directory", type=Path, help="a writable directory on a mendfs mount")
    parser.add_argument("gateway_directory", type=Path, help="the same directory on an NFS or SMB mount")
    parser.add_argument("--timeout", type=float, default=5, metavar="SECONDS",
                        help="how long the gateway's client may show outdated data (default: %(default)s)")
    arguments = parser.parse_args()
    try:
        if arguments.mendfs_directory.stat().st_dev == arguments.gateway_directory.stat().st_dev:
            parser.error("mendfs_directory and gateway_directory are on the same mount")
        directory = Path(tempfile.mkdtemp(prefix="check-gateway-", dir=arguments.mendfs_directory))
        try:
            has_passed = run_checks(
                Directories(directory, arguments.gateway_directory / directory.name, arguments.timeout))
        finally:
            shutil.rmtree(directory)
    except (CheckError, OSError) as error:
        sys.exit(f"{parser.prog}: {error}")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
