#include "register/proposal.h"

#include "base/test_hooks.h"

namespace mendfs {

BlobId Proposal::AddGrowableBlob(Buffer bytes) {
  if (bytes.GetSize() == kMaxAtomicBytes) return AddBlob(std::move(bytes));
  return open_blob_.emplace(AddFirstFragment(std::move(bytes), BlobId::kGrowableFlag)).id;
}

std::optional<BlobId> Proposal::TryExtendBlob(const BlobId& id, const Buffer& bytes) {
  const std::optional<OpenBlob> extended = open_blobs_.TakeExtended(key_, id, bytes.GetSize());
  if (!extended) return std::nullopt;
  CountBranch("blob extended");
  open_blob_ = extended;
  AddFragment(extended->id, bytes);
  return extended->id;
}

BlobId Proposal::AddFirstFragment(Buffer bytes, uint16_t index_flags) {
  MENDFS_CHECK(blobs_.size() < BlobId::kGrowableFlag);
  const BlobId id{version_, static_cast<uint16_t>(blobs_.size() | index_flags),
                  static_cast<uint32_t>(bytes.GetSize())};
  AddFragment(id, std::move(bytes));
  return id;
}

void Proposal::AddFragment(const BlobId& id, Buffer bytes) {
  MENDFS_CHECK(bytes.GetSize() >= 1 && bytes.GetSize() <= kMaxAtomicBytes);
  Modify().new_blobs.push_back(id);
  blob_bytes_ += id.size;
  blobs_.push_back(std::move(bytes));
}

std::vector<BlobBytes> Proposal::TakeBlobs() {
  std::vector<BlobBytes> blobs;
  blobs.reserve(blobs_.size());
  for (size_t index = 0; index < blobs_.size(); ++index) {
    const BlobId& id = value_.new_blobs.at(index);
    const auto offset = static_cast<uint32_t>(id.size - blobs_[index].GetSize());
    blobs.push_back(BlobBytes::ComputeChecksums(MakeBlobKey(key_, id), std::move(blobs_[index]), offset));
  }
  return blobs;
}

}  // namespace mendfs
