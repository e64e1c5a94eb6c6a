#include "server/storage/segment_salvage.h"

namespace mendfs {

std::vector<StoredFragment> ListUnverifiedFragments(std::string_view segment, uint64_t& offset) {
  const uint64_t begin = std::exchange(offset, offset + kBlockBytes);
  const std::string_view rest = segment.substr(begin);
  if (rest.size() < sizeof(BatchHeader)) return {};
  const auto header = FromBytes<BatchHeader>(rest);
  const uint64_t size = header.GetRecordsOffset() + header.record_bytes;
  if (header.record_bytes == 0 || size > rest.size()) return {};
  const auto records = ParseRecords(rest.substr(header.GetRecordsOffset(), header.record_bytes));
  if (!records) return {};
  offset = begin + RoundUpToBlock(size);
  std::vector<StoredFragment> fragments;
  CollectFragments(*records, fragments);
  std::erase_if(fragments, [&](const StoredFragment& fragment) {
    return fragment.location.offset < begin || fragment.location.offset >= begin + header.GetRecordsOffset();
  });
  return fragments;
}

std::optional<BlobBytes> ExtractFragment(std::string_view segment, const StoredFragment& fragment) {
  const uint64_t size = fragment.GetStoredSize();
  if (fragment.location.offset + size > segment.size()) return std::nullopt;
  Result<BlobBytes> bytes = DecodeFragment(fragment, segment.substr(fragment.location.offset, size));
  return bytes ? std::optional(std::move(*bytes)) : std::nullopt;
}

}  // namespace mendfs
