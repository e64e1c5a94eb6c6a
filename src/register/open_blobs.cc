#include "register/open_blobs.h"

#include "base/blob_bytes.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// A renderer may compute for minutes between two writes.
constexpr Duration kOpenBlobLifetime = 1h;
constexpr size_t kMaxOpenBlobCount = 4096;

}  // namespace

void OpenBlobs::Insert(const Key& key, const OpenBlob& blob) {
  const TimePoint now = scheduler_.GetRecentTime();
  blobs_.Evict(now, kOpenBlobLifetime, kMaxOpenBlobCount, kEvictionsPerUse);
  blobs_.Touch(key, now) = blob;
}

std::optional<OpenBlob> OpenBlobs::TakeExtended(const Key& key, const BlobId& id, size_t byte_count) {
  OpenBlob* blob = blobs_.Find(key);
  if (blob == nullptr || blob->id != id || blob->fragment_count >= kMaxBlobFragmentCount ||
      id.size + byte_count > kMaxAtomicBytes)
    return std::nullopt;
  OpenBlob extended{id, blob->fragment_count + 1};
  extended.id.size += static_cast<uint32_t>(byte_count);
  // The entry stays for the next Insert. No blob has an empty id.
  if (IsEnabled(SafetyRule::kFailureClosesBlob)) *blob = {};
  return extended;
}

}  // namespace mendfs
