// The limits of requests and of stored values. Clients stay within them, and servers refuse what exceeds
// them. mendfs/types.h has those of the public interface, and docs/security.md lists all of them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "mendfs/types.h"

namespace mendfs {

// ---- One request or reply ----

inline constexpr size_t kMaxBatchBytes = size_t{8} << 20U;
inline constexpr size_t kMaxBatchCount = 1024;
// A scan ends with the value that exceeds this total.
inline constexpr size_t kMaxScanBytes = kMaxBatchBytes / 2;
inline constexpr size_t kMaxRenewalCount = 32;
inline constexpr size_t kMaxSilentServerCount = 64;
// Of an encoded Value. The limits below keep one under 3 MiB. A disk may hold one of 4 MiB from an earlier
// release, which grows by up to 27% when it is written with tags, and whose removal adds authors.
inline constexpr size_t kMaxValueBytes = (size_t{5} << 20U) + (size_t{256} << 10U);
// Of the value in a BallotTransfer.
inline constexpr size_t kMaxTransferBytes = size_t{64} << 10U;
// Of the encoded fields of a request, without its blobs. Decoding takes a multiple of it in memory.
inline constexpr size_t kMaxRequestFieldBytes = kMaxValueBytes + (size_t{512} << 10U);
// Of the start or end of a scan, which is at most a key with a blob id or a byte appended.
inline constexpr size_t kMaxScanBoundBytes = 512;
inline constexpr size_t kMaxAddressBytes = 1024;
// Longer texts of a ReachabilityReport are truncated.
inline constexpr size_t kMaxReportTextBytes = 160;
// A reply with the smallest files has the most: up to an unmerged extent map for each fetched key.
inline constexpr size_t kMaxMessageBlobCount = 256 * kMaxBatchCount;
// Of a lease or an age in a reply: about three days. It rules out overflows.
inline constexpr int64_t kMaxReplyNanoseconds = int64_t{1} << 48U;

// ---- The memory of a server ----

// Of FIFO locks, and of the waiters for one. A further contender proceeds without a turn.
inline constexpr size_t kMaxFifoLockCount = 262144;
inline constexpr size_t kMaxLockWaiterCount = 16384;
inline constexpr size_t kMaxFollowerCount = 4096;  // Of one batch.
inline constexpr size_t kMaxBatchResultBytes = 256;
inline constexpr size_t kMaxLeasedKeyCount = 262144;
// Of the waiting requests and their replies. A further request gets Status::kBusy.
inline constexpr size_t kMaxReservedBytesPerConnection = size_t{256} << 20U;
inline constexpr size_t kMaxReservedBytes = size_t{1} << 30U;
// Clients do not wait for the slowest replica, so only the replica itself can bound its queue.
inline constexpr size_t kMaxUnsyncedBlobBytes = size_t{256} << 20U;
// Beyond it, only the first client with a particular failure is added.
inline constexpr size_t kMaxReachabilityReportCount = 32'768;

// ---- The open files that a client reports ----

inline constexpr size_t kOpenFileBucketCount = 64;
// Of one client. The limit of a bucket leaves a margin for the hash, and for files that have just been
// closed.
inline constexpr size_t kMaxOpenFileCount = 1'000'000;
inline constexpr size_t kMaxBucketFileCount = 20'000;
// A message takes no further bucket once it has this many files.
inline constexpr size_t kOpenFileBatchCount = size_t{1} << 15U;
// Of all clients together, on one server.
inline constexpr size_t kMaxReportingClientCount = 32'768;
inline constexpr size_t kMaxReportedFileCount = 8 * kMaxOpenFileCount;

// ---- Any value ----

inline constexpr size_t kMaxAuthorCount = 128;
inline constexpr size_t kMaxDeferredMoveCount = 16;
// Of the unknown fields of one structure, and of one that can be in a list: a link, a receipt or a lock
// holder. A limit on their sum would refuse a valid change that moves a link.
inline constexpr size_t kMaxUnknownFieldBytes = size_t{64} << 10U;
inline constexpr size_t kMaxUnknownElementFieldBytes = 256;
// The blobs of one accept. A proposer adds one more change while they total under kMaxBatchBytes / 2, and the
// largest change is a merge: kMaxMergedPageBytes, a page of one extent for each replaced page, and 32 joined
// pages.
inline constexpr size_t kMaxNewBlobCount = 32768;
inline constexpr size_t kMaxNewBlobBytes = size_t{12} << 20U;

// ---- Inodes, which every accept carries whole ----

inline constexpr uint64_t kMaxFileBytes = INT64_MAX;
inline constexpr size_t kMaxLinkCount = 8192;
// With the links in the trash, of which release 0.3.0 has stored up to kMaxLinkCount.
inline constexpr size_t kMaxLinkIdCount = (2 * kMaxLinkCount) + 1024;
inline constexpr size_t kMaxKeeperStateBytes = 8192;
inline constexpr size_t kMaxExtendedAttributeBytes = 4096;  // Names included.
inline constexpr size_t kMaxProjectSettingsBytes = 512;
inline constexpr size_t kMaxLockHolderCount = 256;
// Of the holders that have the same single shared lock. Further owners join the last of them, up to 2^32, and
// count towards neither of the neighbouring limits.
inline constexpr size_t kMaxSeparateHolderCount = 8;
inline constexpr size_t kMaxLockedRangeCount = 1024;
// Of one holder: the threads of its process whose waits the deadlock search of another client can follow.
inline constexpr size_t kMaxLockWaitCount = 4;
// Unmerged edits. A writer waits for a merge.
inline constexpr size_t kMaxEditCount = 1024;
inline constexpr size_t kMaxPageExtentCount = 512;
// A file with this many pages, or at least 4 million extents, takes no more data.
inline constexpr size_t kFullPageCount = 16384;
// The merge of each remaining edit can split a page at both of its ends.
inline constexpr size_t kMaxPageCount = kFullPageCount + (2 * kMaxEditCount);
// Of the pages that one merge loads and rewrites.
inline constexpr size_t kMaxMergedPageBytes = size_t{4} << 20U;

// ---- Entries and allocators ----

// An update waits until receipts are settled.
inline constexpr size_t kMaxReceiptCount = 1024;
// Of a link in the trash. That of a directory includes its extended attributes.
inline constexpr size_t kMaxRemovalBytes = 32768;
// The source or the inode, and the move lock.
inline constexpr size_t kMaxIntentKeyCount = 2;
// The blocks of file ids of one allocator.
inline constexpr uint64_t kMaxIdBlockCount = (1U << 25U) - 1;

}  // namespace mendfs
