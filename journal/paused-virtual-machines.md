# Paused virtual machines

## Problem

A client uses a lease until its own CLOCK_BOOTTIME says that the lease has ended. In a QEMU guest that was paused with its link
down, a read returned bytes that another mount had overwritten 3 s earlier, 6 times of 6 (Linux 6.1 and 6.12, TCG). With the link up, the
queued recall arrived first, 5 times of 5, but that is a race.

## Can the guest detect the pause before it answers?

Not in general. Take two runs that are equal up to a cache hit. In one, the hypervisor stops the guest just before the call, another
client changes the file after the lease has expired on the servers, and the guest resumes. If everything that the guest can read
locally is the same in both runs, it gives the same answer, and one of the two is wrong. QEMU can be such a hypervisor:

| signal | why it does not suffice | source |
|---|---|---|
| kvmclock, and with it CLOCK_BOOTTIME | Saved at the stop and restored with `KVM_SET_CLOCK` at the resume, on purpose. | QEMU `hw/i386/kvm/clock.c`, and its commit "kvmclock: clock should count only if vm is running" |
| TSC | The same stop handler saves the TSC of every CPU. We did not trace its restoration. It is x86 only, and under TCG the guest's clocks stood still in the test above. | the same file |
| `PVCLOCK_GUEST_STOPPED` | The kernel's lockup watchdog reads and clears it, so a process cannot rely on seeing it. The generic and the arm32 `kvm_check_and_clear_guest_paused` return false, and kvmclock needs KVM. It is optional for the hypervisor: Firecracker had only a TODO for it until 2024. | Linux commits 3b5d56b9317f and 5d1c0f4a80a6; Firecracker commit ab32974192e2 |
| RTC | Follows the host by default, but `-rtc clock=vm` stops it. It counts whole seconds, and a lease lasts one. | QEMU's manual, `-rtc` |
| VM generation id, VMClock's generation counter | They signal a start from a snapshot or a template, not a pause, and are optional devices. | QEMU `docs/specs/vmgenid.rst`; Linux commit 3495064b6d65 |

Even a perfect signal would be read too late: the kernel answers `stat` from its cache without asking the mount. The only evidence
that is always newer than the pause is a reply to a request that was sent after the call began, which is a read without a lease.

## Options

| option | result |
|---|---|
| Compare the wall clock with CLOCK_BOOTTIME | The guest derives both from one clock source. NTP steps the wall clock only later. |
| Servers wait for a release instead of the expiry | A dead client would block writers without a bound. |
| No leases in any guest | Most guests are never paused, and all of them would pay a round for each component of each path. |
| **An option without leases** | Chosen: `-o no_leases` and `ClientOptions::uses_leases`. |

The switch is in `Reader::Read`. The kernel's caches need no switch, because only a leased value is exported to them. The directory
summary is the one other cache that time alone validates, and is bypassed too. The read cache stays: it is keyed by the inode's version.

`StoppedClockTest` shows old content, an old absence and an old link count with leases, and current ones without.
`test_paused_machine.py` does the same with a real mount whose CLOCK_BOOTTIME omits the pause. No KVM guest was tested.
