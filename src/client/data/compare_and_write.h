// An overwrite that depends on the bytes that it replaces.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "client/credentials.h"
#include "client/session.h"
#include "protocol/content_version.h"

namespace mendfs {

// Each merge of the file's edits fails a write with a required version, and a near client merges many times
// within a round trip of a distant one. Later attempts therefore reserve the inode.
inline constexpr int kMaxUnreservedAttemptCount = 2;

struct WriteCondition {
  std::optional<ContentVersion> version;  // The written range has not changed since.
  std::optional<uint64_t> size;           // Of the file.
  // Keeps other clients from changing the file since the read of `version`. See Proposal::ReserveKey.
  std::shared_ptr<CompletionSignal> reservation;
};

// Returns the current value of the inode's register, and keeps its FIFO lock for `reservation`.
Task<Result<Snapshot>> ReserveInode(Session& session, FileId file_id, LockFence fence,
                                    std::shared_ptr<CompletionSignal> reservation);

// Write, which fails with ECANCELED unless the file meets `condition`.
Task<Result<uint64_t>> WriteConditionally(Session& session, const Credentials& credentials, FileId file_id,
                                          std::optional<uint64_t> offset, Buffer bytes, LockFence fence,
                                          WriteCondition condition);

// The part of a range that lies within the file.
struct StoredRange {
  Extents extents;
  Buffer bytes;
};

// Calls `write` with the stored `range` and the condition that it is unchanged, again while that fails with
// ECANCELED.
Task<Result<>> ReplaceRange(Session& session, FileId file_id, ByteRange range,
                            absl::FunctionRef<Task<Result<>>(const StoredRange&, WriteCondition)> write,
                            LockFence fence);

// Atomically passes the stored bytes of `range`, up to the end of the file, to `make_bytes`, and writes its
// result at the start of `range`. It may be called several times. Keeps the set-id bits.
Task<Result<>> CompareAndWrite(Session& session, FileId file_id, ByteRange range,
                               absl::FunctionRef<Result<Buffer>(std::string_view)> make_bytes,
                               LockFence fence);

}  // namespace mendfs
