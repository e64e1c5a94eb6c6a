#include "server/storage/offline_read.h"

#include <ranges>

#include "server/storage/segment_reader.h"

namespace mendfs {
namespace {

// A serving replica rewrites its metadata several times a second, so older segments add only time.
constexpr size_t kMaxSearchedSegmentCount = 8;
constexpr uint64_t kIndexCacheBytes = uint64_t{1} << 20U;

std::optional<std::string> FindRowInSegment(SegmentReader reader, Table table, std::string_view key) {
  uint64_t offset = 0;
  for (Result<BatchHeader> header; (header = reader.ReadHeader(offset)); offset += header->GetBatchSize()) {
    const auto records = reader.ReadRecords(offset, *header).and_then(ParseRecords);
    if (!records) continue;
    for (const LogRecord& record : *records) {
      const bool sets_row = record.type == RecordType::kInsert || record.type == RecordType::kReplace;
      if (sets_row && record.table == static_cast<TableId>(table) && record.key == key)
        return std::string(record.value);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> FindRowInClosedStore(Volume& volume, Table table, std::string_view key) {
  if (const Result<Superblock> superblock = InspectSuperblock(volume)) {
    std::vector<SegmentNumber> numbers = volume.ListSegments().value_or(std::vector<SegmentNumber>());
    std::erase_if(numbers, std::not_fn(IsLogSegment));
    for (const SegmentNumber number :
         numbers | std::views::reverse | std::views::take(kMaxSearchedSegmentCount)) {
      if (auto row = FindRowInSegment({volume, *superblock, number}, table, key)) return row;
    }
  }
  const Result<Index*> index = volume.OpenIndex(/*is_new=*/false, kIndexCacheBytes);
  return index ? (*index)->Get(static_cast<char>(table), key).value_or(std::nullopt) : std::nullopt;
}

}  // namespace mendfs
