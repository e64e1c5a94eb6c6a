"""Unmodified programs write through one mount, and their results are checked through another."""

import os
import shlex
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from posix_support import MIB, requires_shared_mappings


def run_program(command, working_directory):
    result = subprocess.run(
        shlex.split(command), cwd=working_directory, capture_output=True, text=True, timeout=120, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def describe_tree(root):
    description = {}
    for path in root.rglob("*"):
        status = path.lstat()
        fields = [status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns]
        if path.is_symlink():
            fields.append(os.readlink(path))
        elif path.is_file():
            fields += [status.st_nlink, path.read_bytes()]
            fields += [(name, os.getxattr(path, name)) for name in os.listxattr(path)]
        description[path.relative_to(root)] = fields
    return description


@pytest.fixture
def source_tree(tmp_path):
    root = tmp_path / "tree"
    (root / "nested" / "empty").mkdir(parents=True)
    for index in range(20):
        (root / "nested" / f"file {index}").write_bytes(os.urandom(index * 1000))
    (root / "large").write_bytes(os.urandom(3 * MIB + 1))
    os.setxattr(root / "large", "user.origin", b"render")
    os.chown(root / "large", 1234, 5678)
    (root / "large").chmod(0o4750)
    with (root / "sparse").open("wb") as sparse_file:
        sparse_file.seek(5 * MIB)
        sparse_file.write(b"end")
    os.link(root / "large", root / "nested" / "hard link")
    (root / "symlink").symlink_to("nested/file 1")
    os.mkfifo(root / "fifo")
    return root


@pytest.mark.parametrize(
    "commands",
    [
        ["cp -a {source} ."],
        ["rsync -aHXS --modify-window=-1 {source} ."],
        ["tar --xattrs --posix -Scf tree.tar -C {source}/.. tree", "tar --xattrs -xf tree.tar"],
    ],
    ids=["cp", "rsync", "tar"],
)
def test_copy_preserves_the_tree(directories, source_tree, commands):
    first, second = directories
    for command in commands:
        assert run_program(command.format(source=source_tree), first) == ""
    assert describe_tree(first / "tree") == describe_tree(source_tree)
    assert describe_tree(second / "tree") == describe_tree(source_tree)


def test_git_commits_packs_and_clones(directories, source_tree):
    first, second = directories
    run_program(f"cp -r {source_tree} repository", first)
    identity = "-c user.name=test -c user.email=test@localhost"
    for command in ("init", "add .", f"{identity} commit -m first", "gc"):
        run_program(f"git {command}", first / "repository")
    assert run_program("git status --porcelain", second / "repository") == ""
    run_program("git clone repository clone", second)
    run_program("git fsck --strict", first / "clone")
    assert (first / "clone" / "large").read_bytes() == (source_tree / "large").read_bytes()


@pytest.mark.parametrize("journal_mode", ["delete", pytest.param("wal", marks=requires_shared_mappings)])
def test_sqlite_keeps_concurrent_transactions(directories, journal_mode):
    first, second = directories

    def insert_rows(_):
        with closing(sqlite3.connect(first / "database", timeout=60)) as connection:
            for _ in range(15):
                with connection:
                    connection.execute("insert into frames values (randomblob(10000))")

    with closing(sqlite3.connect(first / "database")) as connection:
        assert connection.execute(f"pragma journal_mode={journal_mode}").fetchone() == (journal_mode,)
        connection.execute("create table frames (content)")
    with ThreadPoolExecutor() as pool:
        list(pool.map(insert_rows, range(2)))
    with closing(sqlite3.connect(second / "database")) as connection:
        assert connection.execute("pragma integrity_check").fetchone() == ("ok",)
        assert connection.execute("select count(*) from frames").fetchone() == (30,)


@pytest.mark.parametrize("engine", [
    "psync", "libaio --direct=1 --iodepth=8", pytest.param("mmap", marks=requires_shared_mappings)])
def test_fio_verifies_random_writes(directories, engine):
    job = f"fio --name=job --ioengine={engine} --rw=randwrite --bs=16k --size=8m --verify=crc32c"
    assert "err= 0" in run_program(job, directories[0])
    assert "err= 0" in run_program(f"{job} --verify_only", directories[1])


def test_dbench_reports_no_error(directories):
    output = run_program("dbench --timelimit=3 --directory=. 2", directories[0])
    assert "Throughput" in output
    assert "ERROR" not in output
