// The next value of a register, as mutators build it from a chosen base.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/scheduler.h"
#include "protocol/messages.h"
#include "register/open_blobs.h"

namespace mendfs {

class Proposal {
 public:
  // What earlier attempts of the same update were refused for.
  struct Refusals {
    bool is_directory_removed = false;
    std::optional<SpaceNeed> space_need;
  };

  Proposal(const Key& key, Value& value, Version base_version, Version version, Refusals refusals,
           OpenBlobs& open_blobs)
      : key_(key),
        value_(value),
        base_version_(base_version),
        version_(version),
        refusals_(refusals),
        open_blobs_(open_blobs) {}

  // Includes the changes of earlier mutators in the same accept.
  const Value& GetValue() const { return value_; }
  const Version& GetBaseVersion() const { return base_version_; }
  // The key is an entry of a removed directory, and must stay a tombstone.
  bool IsDirectoryRemoved() const { return refusals_.is_directory_removed; }

  Value& Modify() {
    if (!std::exchange(is_modified_, true)) value_.new_blobs.clear();
    return value_;
  }

  // REQUIRES of all three: 1 byte to kMaxAtomicBytes.
  BlobId AddBlob(Buffer bytes) { return AddFirstFragment(std::move(bytes), 0); }
  // A later accept of this proposer may extend the blob.
  BlobId AddGrowableBlob(Buffer bytes);
  // Returns the id of the longer prefix, or nothing if `id` is closed or full. See OpenBlobs.
  std::optional<BlobId> TryExtendBlob(const BlobId& id, const Buffer& bytes);

  // Some file bytes of the base may no longer be referenced.
  void MarkFreesBlobs() { frees_blobs_ = true; }

  // The mutator fails, and its caller will submit again after one read, with UpdateMode::kReserved. Until
  // `reservation` is destroyed, but for at most Timing::round_timeout, the proposer runs no other mutator on
  // the key and keeps its FIFO lock. The caller must not suspend between that destruction and its submission.
  void ReserveKey(const std::shared_ptr<CompletionSignal>& reservation) { reservation_ = reservation; }

  // Precedes a change that takes space. Fails with ENOSPC if full disks have refused it.
  Result<> RequireSpace(SpaceNeed need = SpaceNeed::kData) {
    if (refusals_.space_need && need >= *refusals_.space_need)
      return MakeError(ENOSPC, "the replica set is full");
    space_need_ = std::max(space_need_, need);
    return {};
  }

 private:
  friend class Round;

  BlobId AddFirstFragment(Buffer bytes, uint16_t index_flags);
  void AddFragment(const BlobId& id, Buffer bytes);
  std::vector<BlobBytes> TakeBlobs();

  const Key& key_;
  Value& value_;
  Version base_version_;
  Version version_;
  Refusals refusals_;
  OpenBlobs& open_blobs_;
  std::optional<OpenBlob> open_blob_;  // Once this proposal is chosen.
  bool is_modified_ = false;
  bool frees_blobs_ = false;
  std::weak_ptr<CompletionSignal> reservation_;
  SpaceNeed space_need_ = SpaceNeed::kNone;
  size_t blob_bytes_ = 0;      // Of the value's new_blobs, which a rewrite carries whole.
  std::vector<Buffer> blobs_;  // The last bytes of each of them.
};

// May run several times, also on an outdated value; the last run is the one that takes effect. So it must not
// make irreversible decisions from its input, and must not modify the proposal if it returns an error.
// EAGAIN means "the caller will retry", so even that final result may rest on an outdated value.
using Mutator = absl::FunctionRef<Result<>(Proposal&)>;

}  // namespace mendfs
