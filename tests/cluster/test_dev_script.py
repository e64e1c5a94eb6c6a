"""./dev installs packages with the real apt-get, here on a private package database and a stub of dpkg."""

import hashlib
import shutil

import pytest

from local_cluster import REPOSITORY, run_command


@pytest.mark.parametrize("has_conflict", [False, True])
def test_dev_never_removes_a_package(work_directory, has_conflict):
    for name in ("packaging", "repository", "state/lists/partial", "cache/archives/partial", "log", "empty"):
        (work_directory / name).mkdir(parents=True)
    fields = "Version: 1\nArchitecture: all\nMaintainer: nobody\nDescription: for a test\n"
    files = {
        "packaging/debian-packages.txt": "required-package\n",
        "state/status": f"Package: user-package\nStatus: install ok installed\n{fields}",
        "repository/required.deb": "x",
        "repository/Packages": f"Package: required-package\nFilename: ./required.deb\nSize: 1\n{fields}"
                               f"SHA256: {hashlib.sha256(b'x').hexdigest()}\n"
                               + "Conflicts: user-package\n" * has_conflict,
        "sources.list": f"deb [trusted=yes] file:{work_directory}/repository ./\n",
        "dpkg": f'#!/bin/sh\necho "$@" >>{work_directory}/dpkg.log\n',
        "apt.conf": "".join(f'Dir::{name} "{work_directory}/{path}";\n' for name, path in {
            "State": "state", "State::status": "state/status", "Cache": "cache", "Log": "log",
            "Etc::SourceList": "sources.list", "Etc::SourceParts": "empty", "Etc::Parts": "empty",
            "Bin::dpkg": "dpkg"}.items()),
    }
    for name, text in files.items():
        (work_directory / name).write_text(text)
    (work_directory / "dpkg").chmod(0o755)
    shutil.copy(REPOSITORY / "dev", work_directory)
    result = run_command("env", f"APT_CONFIG={work_directory}/apt.conf",
                         f"DPKG_ADMINDIR={work_directory}/state", work_directory / "dev", "up", check=False)
    dpkg_calls = (work_directory / "dpkg.log").read_text()
    assert "user-package" not in dpkg_calls
    assert ("required.deb" in dpkg_calls) != has_conflict, result.stdout + result.stderr
    assert ("user-package" in result.stdout) == has_conflict
