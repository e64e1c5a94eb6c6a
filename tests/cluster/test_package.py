"""Builds the Debian package, unpacks it outside the checkout and uses it. Installs nothing."""

import os
import re

import pytest

import local_cluster
from local_cluster import MENDFS_BINARY, parse_report, run_command, run_mendfs
from posix_support import KERNEL_VERSION


@pytest.fixture
def package_root(work_directory):
    run_command("cpack", "--config", MENDFS_BINARY.with_name("CPackConfig.cmake"), "-B", work_directory)
    [package] = work_directory.glob("mendfs_*.deb")
    assert "librocksdb" in run_command("dpkg-deb", "--field", package, "Depends").stdout
    run_command("dpkg-deb", "--extract", package, work_directory / "root")
    return work_directory / "root"


@pytest.fixture
def packaged_cluster(package_root, start_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "MENDFS_BINARY", package_root / "usr/bin/mendfs")
    return start_cluster(2, 1)


def run_in_overlay(package_root, script, *arguments):
    """Runs a script in a private mount namespace, in which the package appears to be installed."""
    if os.geteuid() != 0:
        pytest.skip("a mount namespace needs root")
    return run_command("unshare", "--mount", "bash", "-euc",
                       f'mount -t overlay -o "lowerdir=$0/usr:/usr" overlay /usr\n{script}',
                       package_root, *arguments)


def test_main_job_and_library(package_root, packaged_cluster, work_directory):
    report = parse_report(run_mendfs("bench", "publish", "--config", packaged_cluster.config, "--clients", 8,
                                     "--size", 4096, "--duration", 1, "--json"))
    assert report["error_count"] == 0 and report["publishes_per_second"] > 0
    build_directory = work_directory / "example"
    run_command("cmake", "-S", package_root / "usr/share/doc/mendfs/examples/library", "-B", build_directory,
                "-G", "Ninja", "-DCMAKE_CXX_COMPILER=g++", f"-DCMAKE_PREFIX_PATH={package_root}/usr")
    run_command("cmake", "--build", build_directory)
    assert "11 frames" in run_command(build_directory / "publish_frames", packaged_cluster.config).stdout
    assert (packaged_cluster.mounts[0] / "example/frame.7").read_text() == "pixels of frame 7"


def test_mount_helper_and_fstab(package_root, packaged_cluster, work_directory):
    mount_point = work_directory / "mount point"
    mount_point.mkdir()
    fstab = work_directory / "fstab"
    fstab.write_text(f"{packaged_cluster.config} {work_directory}/mount\\040point mendfs "
                     "ro,relatime,_netdev,allow_unavailable,nofail,x-systemd.automount 0 0\n")
    result = run_in_overlay(package_root, """
        trap 'umount "$2"' EXIT
        mount -t mendfs "$1" "$2"
        echo pixels >"$2/frame"
        umount "$2"
        mount --all --fstab "$3"
        mount --all --fstab "$3"
        cat "$2/frame"
        findmnt --noheadings --raw --output FSTYPE,VFS-OPTIONS "$2"
        """, packaged_cluster.config, mount_point, fstab)
    assert re.fullmatch(r"pixels\nfuse.mendfs ro,.*\n", result.stdout)
    assert (packaged_cluster.mounts[0] / "frame").read_text() == "pixels\n"


def test_remount_keeps_the_other_options(package_root, packaged_cluster, work_directory):
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    fstab = work_directory / "fstab"
    fstab.write_text(f"{packaged_cluster.config} {mount_point} mendfs _netdev,buffered_writes 0 0\n")
    result = run_in_overlay(package_root, """
        trap 'umount "$1"' EXIT
        mount --fstab "$2" "$1"
        mount --fstab "$2" -o remount,ro "$1"
        findmnt --noheadings --output VFS-OPTIONS "$1"
        mount -o remount,rw "$1"
        findmnt --noheadings --output VFS-OPTIONS "$1"
        """, mount_point, fstab)
    assert result.stdout.split() == ["ro,nosuid,nodev,noatime", "rw,nosuid,nodev,noatime"]


def test_fstab_mount_outlasts_a_boot_before_the_servers(package_root, packaged_cluster, work_directory):
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    packaged_cluster.control_server("kill", 0, 1, 2, 3, 4, 5)
    result = run_in_overlay(package_root, """
        mount -t mendfs -o _netdev,strictatime,nosymfollow,outage_timeout=900 "$1" "$2"
        trap 'umount --lazy --no-canonicalize "$2"' EXIT
        grep -F " $2 " /proc/self/mounts
        """, packaged_cluster.config, mount_point)
    assert {"nosuid", "nodev", "nosymfollow"} <= set(result.stdout.split()[3].split(","))


def test_failed_mount_leaves_no_writable_directory(package_root, work_directory):
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    (work_directory / "wrong.toml").write_text("unknown_key = 1")
    output = run_in_overlay(package_root, 'mount -t mendfs "$1" "$2" || touch "$2/frame" || true',
                            work_directory / "wrong.toml", mount_point)
    assert "unknown_key" in output.stderr and "not connected" in output.stderr
    assert os.listdir(mount_point) == []


def test_failed_mount_command_leaves_no_writable_directory(package_root, work_directory):
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    (work_directory / "wrong.toml").write_text("unknown_key = 1")
    output = run_in_overlay(package_root, 'mendfs mount --config "$1" "$2" || touch "$2/frame" || true',
                            work_directory / "wrong.toml", mount_point)
    assert "unknown_key" in output.stderr
    assert os.listdir(mount_point) == []


@pytest.mark.parametrize("command", ['mount "$PWD/mount"', "mendfs mount --config keys/cluster.toml mount/"])
def test_failed_mount_of_a_user_leaves_no_writable_directory(package_root, packaged_cluster, work_directory,
                                                             command):
    output = run_in_overlay(package_root, """
        cd "$2"
        mkdir mount keys etc devices
        chown nobody mount
        echo "$PWD/keys/cluster.toml $PWD/mount mendfs user,noauto 0 0" >etc/fstab
        mount -t overlay -o "lowerdir=$PWD/etc:/etc" overlay /etc
        # The device gets Debian's default mode, in this mount namespace only.
        mount -t tmpfs tmpfs devices
        mknod --mode 666 devices/fuse c 10 229
        mount --bind devices/fuse /dev/fuse
        run_as_user() { setpriv --reuid nobody --regid nogroup --clear-groups sh -c "$1"; }
        trap 'umount --lazy "$PWD/mount"' EXIT
        for attempt in 1 2; do run_as_user "$3 || touch mount/frame || echo refused"; done
        install --owner nobody --mode 600 "$1"/{cluster.toml,client.key} keys
        run_as_user "$3 && echo pixels >mount/frame"
        findmnt --noheadings --output FSTYPE --mountpoint "$PWD/mount"
        """, packaged_cluster.directory, work_directory, command)
    assert output.stdout.split() == ["refused", "refused", "fuse.mendfs"]
    assert (packaged_cluster.mounts[0] / "frame").read_text() == "pixels\n"
    assert os.listdir(work_directory / "mount") == []


def test_mount_replaces_a_failed_one_and_a_failed_one_hides_no_mount(package_root, packaged_cluster,
                                                                     work_directory):
    mount_point, fstab = work_directory / "mount point", work_directory / "fstab"
    mount_point.mkdir()
    fstab.write_text(f"{packaged_cluster.config} {work_directory}/mount\\040point mendfs _netdev 0 0\n")
    output = run_in_overlay(package_root, """
        trap 'umount "$2"' EXIT
        for attempt in 1 2; do mount --mkdir -t mendfs "$1" "$2" || echo failed; done
        mount --all --fstab "$3"
        mount -t mendfs "$1" "$2" || echo failed
        echo pixels >"$2/frame"
        findmnt --noheadings --output FSTYPE "$2"
        """, work_directory / "absent.toml", mount_point, fstab)
    assert output.stdout.split() == ["failed"] * 3 + ["fuse"] * (KERNEL_VERSION < (6, 5)) + ["fuse.mendfs"]
    assert (packaged_cluster.mounts[0] / "frame").read_text() == "pixels\n"


def test_mount_from_fstab_replaces_a_dead_one(package_root, packaged_cluster, work_directory):
    mount_point, fstab = work_directory / "mount", work_directory / "fstab"
    mount_point.mkdir()
    fstab.write_text(f"{packaged_cluster.config} {mount_point} mendfs _netdev 0 0\n")
    run_in_overlay(package_root, """
        trap 'umount "$2"' EXIT
        mendfs mount --foreground --config "$1" "$2" &
        until mountpoint --quiet "$2"; do sleep 0.1; done
        kill -KILL $!
        until [[ $(ls "$2" 2>&1) == *"not connected" ]]; do sleep 0.1; done
        mount --fstab "$3" "$2"
        echo pixels >"$2/frame"
        """, packaged_cluster.config, mount_point, fstab)
    assert (packaged_cluster.mounts[0] / "frame").read_text() == "pixels\n"


def test_failed_mount_covers_a_bind_mount_and_is_replaced_by_a_relative_path(package_root, packaged_cluster,
                                                                             work_directory):
    output = run_in_overlay(package_root, """
        cd "$2"
        mkdir mount
        mount --bind mount mount
        trap 'umount mount' EXIT
        mount -t mendfs -o unknown "$1" mount || touch mount/frame || echo refused
        mount -t mendfs "$1" mount/
        echo pixels >mount/frame
        """, packaged_cluster.config, work_directory)
    assert output.stdout == "refused\n"
    assert (packaged_cluster.mounts[0] / "frame").read_text() == "pixels\n"


def test_remount_applies_exec_and_refuses_an_unknown_option(package_root, packaged_cluster, work_directory):
    output = run_in_overlay(package_root, """
        mount --mkdir -t mendfs -o noexec "$1" "$2"
        trap 'umount "$2"' EXIT
        mount -o remount,outage_timout=900 "$2" || echo refused
        mount -o remount,exec,silent,iversion "$2"
        findmnt --noheadings --output VFS-OPTIONS "$2"
        """, packaged_cluster.config, work_directory / "mount")
    assert output.stdout.split() == ["refused", "rw,nosuid,nodev,noatime"]


def test_mount_helper_finds_the_key_beside_a_linked_configuration(package_root, packaged_cluster,
                                                                  work_directory):
    mount_point, fstab = work_directory / "mount", work_directory / "fstab"
    mount_point.mkdir()
    packaged_cluster.config.symlink_to(packaged_cluster.config.rename(work_directory / "managed.toml"))
    fstab.write_text(f"{packaged_cluster.config} {mount_point} mendfs _netdev 0 0\n")
    run_mendfs("ls", "--config", packaged_cluster.config)
    output = run_in_overlay(package_root, """
        trap 'umount "$2"' EXIT
        mount -t mendfs "$1" "$2"
        umount "$2"
        mount --all --fstab "$3"
        mount --all --fstab "$3"
        findmnt --noheadings --output FSTYPE "$2"
        """, packaged_cluster.config, mount_point, fstab)
    assert output.stdout == "fuse.mendfs\n"


def test_mount_helper_applies_suid_and_dev(package_root, packaged_cluster, work_directory):
    mount_point, fstab = work_directory / "mount", work_directory / "fstab"
    mount_point.mkdir()
    fstab.write_text(f"{packaged_cluster.config} {mount_point} mendfs _netdev,suid 0 0\n")
    options = run_in_overlay(package_root, """
        trap 'umount "$2" || true' EXIT
        print_and_unmount() { findmnt --noheadings --output VFS-OPTIONS "$1"; umount "$1"; }
        mount -t mendfs -o suid,dev "$1" "$2"; print_and_unmount "$2"
        mount "$1" "$2" -nodev,suid,nosuid --types=mendfs; print_and_unmount "$2"
        mount --all --fstab "$3"; print_and_unmount "$2"
        mount --fstab "$3" -t mendfs "$1" "$2"; print_and_unmount "$2"
        mount -t mendfs "$1" "$2"; mount -o remount,suid "$2"; print_and_unmount "$2"
        """, packaged_cluster.config, mount_point, fstab).stdout
    assert options.split() == ["rw,noatime", "rw,nosuid,noatime", "rw,nodev,noatime",
                               "rw,nosuid,nodev,noatime", "rw,nodev,noatime"]


def test_remount_refuses_an_option_that_it_cannot_apply(package_root, packaged_cluster, work_directory):
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    output = run_in_overlay(package_root, """
        mount -t mendfs -o outage_timeout=30,never_paused "$1" "$2"
        trap 'umount "$2"' EXIT
        for option in outage_timeout={0,30,60} buffered_writes never_paused no_leases; do
            mount -o "remount,$option" "$2" || echo "$option"
        done
        """, packaged_cluster.config, mount_point)
    assert output.stdout.split() == ["outage_timeout=0", "outage_timeout=60", "buffered_writes", "no_leases"]
    assert "a remount cannot apply outage_timeout=60" in output.stderr


def test_mount_in_another_namespace_with_user_options(package_root, packaged_cluster, work_directory):
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    result = run_in_overlay(package_root, """
        unshare --mount sleep 100 >/dev/null 2>&1 &
        trap 'umount -N $! "$2"; kill $!' EXIT
        until [ "$(cat /proc/$!/comm)" = sleep ]; do sleep 0.01; done
        mount -N $! -t mendfs -o owner,group "$1" "$2"
        findmnt --task $! --noheadings --output FSTYPE --mountpoint "$2"
        findmnt --mountpoint "$2" || echo absent
        """, packaged_cluster.config, mount_point)
    assert result.stdout.split() == ["fuse.mendfs", "absent"]


def test_monitor_unit_shares_no_user_or_group_with_the_servers(package_root):
    lines = (package_root / "usr/lib/systemd/system/mendfs-monitor.service").read_text().splitlines()
    assert "DynamicUser=yes" in lines and "LoadCredential=client.key:/etc/mendfs/client.key" in lines
    assert not [line for line in lines if re.match(r"(User|Group|SupplementaryGroups)=", line)]


def test_units_and_manual_page(package_root):
    result = run_in_overlay(package_root,
                            "systemd-analyze verify --man=no mendfs-server@7.service mendfs-monitor.service")
    assert "mendfs" not in result.stderr
    [page] = (package_root / "usr/share/man/man1").iterdir()
    result = run_command("groff", "-man", "-ww", "-Tascii", "-P-cbou", page)
    assert result.stderr == ""
    for command in re.findall(r"^  (\w+) ", run_mendfs("--help").stdout, re.MULTILINE):
        assert re.search(rf"\b{command}\b", result.stdout), command
