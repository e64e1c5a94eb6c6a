// Prints the CPU time of each checksum step for a frame whose bytes are in the processor's cache.
#include <ctime>
#include <string>

#include "base/checksum.h"
#include "rpc/envelope.h"

namespace mendfs {
namespace {

constexpr size_t kTotalBytes = size_t{4} << 30U;
// Of an accept with a small inode.
constexpr size_t kFieldBytes = 300;

void MeasureStep(std::string_view name, size_t size, const auto& run_step) {
  const size_t count = kTotalBytes / std::max<size_t>(size, 4096);
  const std::clock_t start_time = std::clock();
  for (size_t index = 0; index < count; ++index) MENDFS_CHECK(run_step());
  const double seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  fmt::print("{:<28} {:>8} B {:>8.3f} us\n", name, size, seconds * 1e6 / static_cast<double>(count));
}

void MeasureFrame(size_t size) {
  const Buffer bytes = Buffer::Adopt(std::string(size, 'x'));
  const std::string key = MakeBlobKey(MakeInodeKey(kRootId), {});
  const BlobBytes blob = BlobBytes::ComputeChecksums(key, bytes);
  MeasureStep("compute blob checksums", size,
              [&] { return BlobBytes::ComputeChecksums(key, bytes).GetSize() == size; });
  std::string joined_fragments;
  for (const Buffer& fragment : EncodeMessage(std::string(kFieldBytes, 'f'), blob))
    joined_fragments += fragment.GetView();
  const Buffer message = Buffer::Adopt(std::move(joined_fragments));
  MeasureStep("verify a message with a blob", size,
              [&] { return OpenMessage(message).FindInputError() == nullptr; });
}

}  // namespace
}  // namespace mendfs

int main() {
  const std::string fields(mendfs::kFieldBytes, 'f');
  mendfs::MeasureStep("checksum of the fields", fields.size(),
                      [&] { return mendfs::ComputeChecksum(fields, 0) != 0; });
  for (const size_t size : {size_t{4} << 10U, size_t{1} << 20U}) mendfs::MeasureFrame(size);
}
