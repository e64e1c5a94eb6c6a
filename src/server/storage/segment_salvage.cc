#include "server/storage/segment_salvage.h"

#include "server/storage/fragment_restoration.h"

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

std::vector<BlobBytes> ExtractIntactRanges(std::string_view segment, const StoredFragment& fragment) {
  const auto decode = [segment](const StoredFragment& part) -> Result<BlobBytes> {
    if (part.GetStoredEnd() > segment.size()) return MakeError(EUCLEAN);
    return DecodeFragment(part, segment.substr(part.location.offset, part.GetStoredSize()));
  };
  if (Result<BlobBytes> bytes = decode(fragment)) return {std::move(*bytes)};
  return ReadIntactChunks(fragment, decode).value_or(std::vector<BlobBytes>());
}

}  // namespace mendfs
