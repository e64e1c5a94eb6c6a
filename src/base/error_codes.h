// The codes of internal errors. Each differs from all others and from every errno value.
#pragma once

#include <cerrno>

namespace mendfs {

inline constexpr int kErrnoLimit = 4096;

// `number` is unique in this file. A program that gets the error sees `errno_value`.
constexpr int MakeInternalCode(int number, int errno_value = EIO) {
  return (number * kErrnoLimit) + errno_value;
}

// Returns the errno value of any code.
constexpr int ToErrno(int code) { return code % kErrnoLimit; }

// ---- Connections ----

// Bytes were changed in transit.
inline constexpr int kCorruptionCode = MakeInternalCode(1, EBADMSG);
// The peer is another server than the expected one, or one end lacks the feature level of the cluster.
inline constexpr int kIdentityMismatchCode = MakeInternalCode(2, ENXIO);
// The path drops large packets, but all calls work.
inline constexpr int kNeedsSmallPacketsCode = MakeInternalCode(3, EMSGSIZE);

// ---- Clients ----

// Nothing was applied, because other proposers queue in the FIFO lock of the key.
inline constexpr int kIsContended = MakeInternalCode(4);
// A new file has got the id of an existing one, because an allocator has returned to an older state
// unnoticed, as with snapshots of all disks of its set.
inline constexpr int kReusedIdCode = MakeInternalCode(5, EUCLEAN);
// Nothing was applied, because KernelCaller::AllowsDisplacement returned false.
inline constexpr int kIsDisplacementRefused = MakeInternalCode(6);
// The commit must first check that the caller may replace the entry's file.
inline constexpr int kNeedsDisplacementCheck = MakeInternalCode(7);
// The entry already links to the file of the commit.
inline constexpr int kIsSameFile = MakeInternalCode(8);
// An intent blocks the change of an entry. Unlike EAGAIN, this never rests on an outdated value.
inline constexpr int kIsBlocked = MakeInternalCode(9);
// An eviction has fenced the intent of a change under a file lock.
inline constexpr int kIsLockIntentFenced = MakeInternalCode(10);
// A file lock of the change was evicted. Unlike EIO, the proposer returns it only for a confirmed value.
inline constexpr int kGrantEvicted = MakeInternalCode(11);
// The source of a rename is a directory, whose move must first take the FIFO lock.
inline constexpr int kNeedsQueueLock = MakeInternalCode(12);
// The file is a directory, whose shards must be read before its times are set.
inline constexpr int kNeedsSummary = MakeInternalCode(13);
// The file that an open with O_CREAT has found no longer exists.
inline constexpr int kIsExistingFileDeleted = MakeInternalCode(14);
// Nothing was applied, because the session must first learn how much of a project's quota is left.
inline constexpr int kNeedsQuotaCheck = MakeInternalCode(170);
// The replica set that was asked does not serve the slot of the key.
inline constexpr int kIsRedirected = MakeInternalCode(40, EAGAIN);

// ---- Servers ----

// The server has retired from its set, or has joined one.
inline constexpr int kRoleChangeCode = MakeInternalCode(15);
// The set of a retired member has three copies without it, so its store may be erased.
inline constexpr int kReleaseCode = MakeInternalCode(16);
// The set no longer needs the store of a retired member, but only an operator may delete it.
inline constexpr int kQuarantineCode = MakeInternalCode(30);

}  // namespace mendfs
