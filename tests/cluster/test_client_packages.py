"""Builds the archive and the RPM of the static client, and uses them without Debian's libraries."""

import filecmp
import os
import re
import shutil
import sys

import pytest

from local_cluster import MENDFS_BINARY, REPOSITORY, run_command

NAMESERVER_SCRIPT = REPOSITORY / "tests/cluster/mock_nameserver.py"
# The lines of Rocky Linux 9, after a module that Debian has and a static glibc would load.
NAME_SERVICES = """passwd: compat sss files systemd
group: compat sss files systemd
hosts: compat files dns myhostname
"""


def build_packages(output_directory, generator):
    run_command("cpack", "--config", MENDFS_BINARY.with_name("CPackClientConfig.cmake"), "-G", generator,
                "-B", output_directory)


@pytest.fixture
def archive_root(work_directory):
    build_packages(work_directory, "TGZ")
    [archive] = work_directory.glob("mendfs-client-*.tar.gz")
    root = work_directory / "archive"
    root.mkdir()
    run_command("tar", "--extract", "--file", archive, "--strip-components=1", "--directory", root)
    return root


def run_in_namespaces(script, *arguments, namespace_flags=()):
    if os.geteuid() != 0:
        pytest.skip("a mount namespace needs root")
    return run_command("unshare", "--mount", *namespace_flags, "bash", "-euc", script, "bash", *arguments)


def test_client_works_in_a_root_without_libraries(archive_root, cluster):
    host = cluster.get_server_address(0)[0]
    for name in ("dev", "etc", "mnt", "proc", "tmp"):
        (archive_root / name).mkdir()
    shutil.copy(cluster.directory / "client.key", archive_root / "etc")
    (archive_root / "etc/cluster.toml").write_text(cluster.config.read_text().replace(host, "store"))
    (archive_root / "etc/hosts").write_text(f"{host} store\n")
    (archive_root / "etc/nsswitch.conf").write_text(NAME_SERVICES)
    content = os.urandom(3 << 20)
    (archive_root / "tmp/frame").write_bytes(content)
    result = run_in_namespaces("""
        cd "$1"
        mount --rbind /dev dev
        mount --rbind /proc proc
        export MENDFS_CONFIG=/etc/cluster.toml
        chroot . /bin/mendfs mount /mnt
        trap 'umount mnt' EXIT
        cp tmp/frame mnt/frame.tmp
        mv mnt/frame.tmp mnt/frame
        chroot . /bin/mendfs get /frame /tmp/copy
        chroot . /bin/mendfs top --interval 1 --json
        ! chroot . /bin/mendfs status --config /etc/hosts
        """, archive_root)
    assert (cluster.mounts[0] / "frame").read_bytes() == (archive_root / "tmp/copy").read_bytes() == content
    assert f'"host":"{os.uname().nodename}"' in result.stdout
    assert "/etc/hosts" in result.stderr  # The parser has thrown an exception, and the command has caught it.


def test_name_lookup_uses_dns_and_loads_no_module(archive_root, work_directory):
    """The nameserver and the cluster are in a network namespace of the test."""
    (work_directory / "nsswitch.conf").write_text(NAME_SERVICES)
    (work_directory / "resolv.conf").write_text("nameserver 127.0.0.2\n")
    result = run_in_namespaces("""
        cd "$1"
        ip link set lo up
        mount --bind nsswitch.conf /etc/nsswitch.conf
        mount --bind resolv.conf /etc/resolv.conf
        trap '"$2" cluster down cluster >&2; kill $COPROC_PID' EXIT
        "$2" cluster up cluster --mounts 0 >&2
        host=$(grep -om1 '127[0-9.]*' cluster/cluster.toml | head -1)
        coproc "$3" "$4" 127.0.0.2 0 "store=$host"
        read -r <&"${COPROC[0]}"
        sed "s/$host/store.test/g" cluster/cluster.toml >cluster/names.toml
        echo pixels >frame
        strace --follow-forks --trace=openat --output=calls \
            archive/bin/mendfs put --config cluster/names.toml frame /frame
        """, work_directory, MENDFS_BINARY, sys.executable, NAMESERVER_SCRIPT, namespace_flags=["--net"])
    calls = (work_directory / "calls").read_text()
    assert "/etc/resolv.conf" in calls and not re.search(r"\.so\b", calls), result


def test_linked_mount_helper_finds_the_client(archive_root, cluster, work_directory):
    (cluster.mounts[0] / "show").mkdir()
    (cluster.mounts[0] / "show/frame").write_text("pixels")
    for name in ("sbin", "mount"):
        (work_directory / name).mkdir()
    (work_directory / "sbin/mount.mendfs").symlink_to(archive_root / "sbin/mount.mendfs")
    result = run_in_namespaces("""
        cd "$1"
        mount -t overlay -o "lowerdir=$1/sbin:/usr/sbin" overlay /usr/sbin
        mount -t mendfs -o subdirectory=/show,root_squash "$2" mount
        trap 'umount mount' EXIT
        cat mount/frame
        """, work_directory, cluster.config)
    assert result.stdout == "pixels" and "leases" not in result.stderr


def test_rpm_installs_the_files_of_the_archive(archive_root, work_directory):
    if os.geteuid() != 0:
        pytest.skip("rpm --root needs root")
    build_packages(work_directory, "RPM")
    [package] = work_directory.glob("mendfs-client-*.rpm")
    rpm_root = work_directory / "rpm"
    rpm_command = ["rpm", "--root", rpm_root]
    run_command(*rpm_command, "--install", "--nodeps", package)
    requirements = run_command(*rpm_command, "--query", "--requires", "mendfs-client").stdout.splitlines()
    assert {name for name in requirements if not name.startswith("rpmlib(")} == {
        "bash", "coreutils", "fuse3", "grep", "util-linux"}
    run_command("diff", "--recursive", archive_root, rpm_root / "usr")
    assert filecmp.cmp(rpm_root / "usr/sbin/mount.mendfs", REPOSITORY / "packaging/mount.mendfs")
    assert (rpm_root / "usr/share/doc/mendfs-client/licenses/libc6-dev").stat().st_size > 0
    assert run_command(rpm_root / "usr/bin/mendfs", "--version").stdout.startswith("mendfs ")
    # A system directory with another mode would conflict with the package `filesystem`.
    paths = run_command(*rpm_command, "--query", "--list", "mendfs-client").stdout.splitlines()
    assert all("mendfs" in path for path in paths)
    run_command(*rpm_command, "--erase", "mendfs-client")
    assert not [path for path in (rpm_root / "usr").rglob("*mendfs*")]
