"""Listings, links and special files, seen from two mounts."""

import ctypes
import errno
import os
import socket
import stat

import pytest

from posix_support import expect_errno, open_descriptor


class DirectoryStream:
    """The C library's DIR, because Python has no seekdir."""

    NAME_OFFSET = 19

    def __init__(self, path):
        self.libc = ctypes.CDLL(None)
        self.libc.opendir.restype = self.libc.readdir.restype = ctypes.c_void_p
        self.libc.telldir.restype = ctypes.c_long
        self.handle = ctypes.c_void_p(self.libc.opendir(bytes(path)))

    def read_name(self):
        entry = self.libc.readdir(self.handle)
        return entry and ctypes.string_at(entry + self.NAME_OFFSET).decode()

    def read_remaining_names(self):
        return list(iter(self.read_name, None))


def create_files(directory, file_count):
    names = [f"{index:0100}" for index in range(file_count)]
    for name in names:
        os.mknod(directory / name)
    return names


def test_listing_survives_seek_rewind_and_removal(directories):
    first, second = directories
    names = create_files(first, 700)
    stream = DirectoryStream(second)
    head = [stream.read_name() for _ in range(300)]
    offset = stream.libc.telldir(stream.handle)
    tail = stream.read_remaining_names()
    assert sorted(head + tail) == [".", "..", *names]

    (first / head[-1]).unlink()
    stream.libc.seekdir(stream.handle, ctypes.c_long(offset))
    assert stream.read_remaining_names() == tail

    (first / "new").touch()
    stream.libc.rewinddir(stream.handle)
    assert sorted(stream.read_remaining_names()) == sorted({".", "..", "new", *names} - {head[-1]})
    stream.libc.closedir(stream.handle)


def test_removal_during_a_listing_skips_no_name(directories):
    create_files(directories[0], 700)
    for entry in os.scandir(directories[0]):
        os.unlink(entry)
    assert os.listdir(directories[1]) == []


def test_listing_reports_types_and_inode_numbers(directories):
    first, second = directories
    (first / "file").touch()
    (first / "directory").mkdir()
    (first / "symlink").symlink_to("file")
    entries = {entry.name: entry for entry in os.scandir(second)}
    assert entries["file"].is_file()
    assert entries["directory"].is_dir()
    assert entries["symlink"].is_symlink()
    assert all(entry.inode() == (first / name).lstat().st_ino for name, entry in entries.items())


def test_inode_number_survives_rename_and_link(directories):
    first, second = directories
    (first / "directory").mkdir()
    (first / "file").touch()
    inode_number = (first / "file").stat().st_ino
    (first / "file").rename(first / "directory" / "moved")
    os.link(first / "directory" / "moved", first / "link")
    assert (second / "link").stat().st_ino == (second / "directory" / "moved").stat().st_ino == inode_number
    assert (first / "link").stat().st_nlink == 2
    (first / "directory" / "moved").unlink()
    assert (first / "link").stat().st_nlink == 1


def test_directory_moved_by_another_mount_is_not_stale(directories):
    first, second = directories
    (first / "old/shot/layer").mkdir(parents=True)
    (first / "new").mkdir()
    descriptor = os.open(second / "old/shot/layer", os.O_RDONLY)
    try:
        (first / "old/shot").rename(first / "new/shot")
        (second / "new/shot/layer").rename(second / "old/layer")
        (first / "old/layer").rename(first / "new/layer")
        (second / "new/layer").rename(second / "old/layer")
        (second / "old/layer/frame").touch()
        assert os.listdir(descriptor) == ["frame"]
        assert os.fstat(descriptor).st_ino == (second / "old/layer").stat().st_ino
    finally:
        os.close(descriptor)


def test_working_directory_follows_a_move_by_its_own_mount(directories, monkeypatch):
    first = directories[0]
    (first / "old/shot/layer").mkdir(parents=True)
    (first / "new").mkdir()
    monkeypatch.chdir(first / "old/shot/layer")
    (first / "old/shot").rename(first / "new/shot")
    assert (first / "new/shot/layer").is_dir()
    assert os.getcwd() == str(first / "new/shot/layer")


def test_removed_directory_gives_enoent(directories):
    first, second = directories
    (first / "directory").mkdir()
    descriptor = os.open(first / "directory", os.O_RDONLY)
    try:
        (second / "directory").rmdir()
        with expect_errno(errno.ENOENT):
            os.open("file", os.O_CREAT, dir_fd=descriptor)
        with expect_errno(errno.ENOENT):
            os.mkdir("child", dir_fd=descriptor)
        assert os.listdir(descriptor) == []
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("file_type", [stat.S_IFCHR, stat.S_IFBLK])
def test_device_number_is_stored(directories, file_type):
    first, second = directories
    os.mknod(first / "device", file_type | 0o600, os.makedev(300, 70000))
    status = (second / "device").stat()
    assert (status.st_mode, status.st_rdev) == (file_type | 0o600, os.makedev(300, 70000))


def test_fifo_and_socket_carry_bytes_within_one_mount(directories, monkeypatch):
    monkeypatch.chdir(directories[0])
    os.mkfifo("fifo")
    with open_descriptor("fifo") as descriptor:
        os.write(descriptor, b"message")
        assert os.read(descriptor, 100) == b"message"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as endpoint:
        endpoint.bind("socket")
        endpoint.sendto(b"message", "socket")
        assert endpoint.recv(100) == b"message"
    assert (directories[1] / "fifo").is_fifo()
    assert (directories[1] / "socket").is_socket()


def test_name_and_symlink_length_limits(directories):
    first, second = directories
    (first / ("n" * 255)).symlink_to("t" * 4095)
    assert os.readlink(second / ("n" * 255)) == "t" * 4095
    with expect_errno(errno.ENAMETOOLONG):
        (first / ("n" * 256)).touch()
    with expect_errno(errno.ENAMETOOLONG):
        (first / ("n" * 256)).stat()


def test_move_below_a_deep_directory_uses_the_kernels_ancestors(cluster, monkeypatch):
    """A mount reads at most 2,048 ancestors one after another."""
    first, second = cluster.mounts
    (first / "moved").mkdir()
    (first / "other").mkdir()
    monkeypatch.chdir(first)
    for _ in range(2200):
        os.mkdir("deep")
        os.chdir("deep")
    os.rename(first / "moved", "moved")
    assert os.stat("moved/..").st_ino == os.stat(".").st_ino

    # Only the servers know that the working directory is now below "other".
    os.rename(second / "deep", second / "other" / "deep")
    with expect_errno(errno.EINVAL):
        os.rename(first / "other", "other")
    os.chdir("/")
