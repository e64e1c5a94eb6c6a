// Feeds arbitrary bytes to the decoders of batch headers, records and blobs.
#include <cstddef>
#include <cstdint>
#include <string>

#include "server/storage/log_format.h"
#include "server/storage/store_state.h"

namespace mendfs {
namespace {

constexpr uint64_t kStoreId = 1;

// libFuzzer learns checksums from comparisons. What it makes valid must be valid under one seed only.
void CheckChecksummedInput(std::string_view input) {
  if (ParseBatchHeader(input, kStoreId, 0, 0))
    MENDFS_CHECK(!ParseBatchHeader(input, kStoreId, 0, kBlockBytes));
  const Result<size_t> size = DecodeBlobChunks("key", 0, input, nullptr);
  if (!size || input.empty()) return;
  MENDFS_CHECK(GetStoredSize(0, *size) == input.size());
  MENDFS_CHECK(!DecodeBlobChunks("other key", 0, input, nullptr));
}

// Records that parse can be applied, and encode to the same bytes.
void CheckRecords(std::string_view input) {
  const Result<std::vector<LogRecord>> records = ParseRecords(input);
  if (!records) return;
  StoreState state;
  std::string encoded;
  for (const LogRecord& record : *records) {
    state.Apply(record);
    AppendRecord(record, encoded);
  }
  MENDFS_CHECK(encoded == input);
}

// A batch with the input as its fragment decodes, and stops decoding when a byte of its header or blob
// changes.
void CheckBatch(std::string_view input) {
  Batch batch({});
  const auto blob_offset =
      static_cast<uint32_t>(ComputeChecksum(input, 1) % (kMaxBlobBytes - input.size() + 1));
  const Fragment fragment =
      batch.AddFragment("key", BlobBytes::ComputeChecksums("key", Buffer::Copy(input), blob_offset));
  AlignedBuffer buffer;
  std::string bytes(batch.Encode(kStoreId, buffer).bytes);
  std::string output(input.size(), '\0');
  const auto decode = [&] {
    const auto stored = std::string_view(bytes).substr(fragment.location.offset, fragment.GetStoredSize());
    return ParseBatchHeader(bytes, kStoreId, 0, 0) &&
           DecodeBlobChunks("key", blob_offset, stored, output.data());
  };
  MENDFS_CHECK(decode() && output == input);
  bytes[ComputeChecksum(input, 0) % batch.GetHeader().GetRecordsOffset()] ^= 1;
  MENDFS_CHECK(!decode());
}

}  // namespace
}  // namespace mendfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  mendfs::CheckChecksummedInput(input);
  mendfs::CheckRecords(input);
  if (!input.empty() && input.size() <= mendfs::kMaxBlobBytes) mendfs::CheckBatch(input);
  return 0;
}
