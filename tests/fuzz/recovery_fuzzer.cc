// Corrupts the superblock, the watermark and the segments of a store. Recovery must fail with an error, or
// give a store in which every blob has its original bytes or is absent.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <string>

#include "server/storage/bytes.h"
#include "server/storage/log_format.h"
#include "support/simulated_disk.h"
#include "support/simulation.h"

namespace mendfs {
namespace {

constexpr size_t kStepCount = 40;
constexpr StoreOptions kOptions{
    .segment_bytes = 32U << 10U, .memory_bytes = 16U << 10U, .scrub_bytes_per_second = 4U << 20U};

std::string MakeContent(size_t step) {
  std::string content(1 + (step * 977 % 5000), static_cast<char>('a' + (step % 26)));
  return content;
}

Task<Result<std::unique_ptr<Store>>> OpenTestStore(Scheduler& scheduler, Disk& disk, StoreOptions options) {
  return OpenStore(scheduler, disk, options, {{}, [](const Error&) {}});
}

Task<> WriteSteps(Scheduler& scheduler, Disk& disk) {
  const std::unique_ptr<Store> store = (co_await OpenTestStore(scheduler, disk, kOptions)).value();
  for (size_t step = 0; step < kStepCount; ++step) {
    store->Insert(Table::kRecords, std::to_string(step), MakeContent(step).substr(0, 200));
    store->PutBlob(std::to_string(step),
                   BlobBytes::ComputeChecksums(std::to_string(step), Buffer::Adopt(MakeContent(step))));
    if (step % 3 == 2) store->EraseBlob(std::to_string(step - 1));
    co_await store->WaitUntilDurable(store->GetPosition());
  }
}

SimulatedDisk::Image CreateImage() {
  Simulation simulation(1);
  SimulatedHost& host = simulation.AddHost("server");
  SimulatedDisk disk(1);
  disk.Attach(host);
  MENDFS_CHECK(simulation.Run(WriteSteps(host, disk), 1h));
  return disk.TakeSnapshot();
}

void CorruptBytes(FuzzedDataProvider& input, std::string& bytes) {
  if (bytes.empty()) return;
  auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
  if (input.ConsumeBool())
    offset = std::min(bytes.size() - 1, offset - (offset % kBlockBytes) + (offset % 64));
  const size_t sector_offset = offset - (offset % kSectorBytes);
  const size_t sector_bytes = std::min<size_t>(kSectorBytes, bytes.size() - sector_offset);
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      input.ConsumeRandomLengthString(64).copy(&bytes[offset], bytes.size() - offset);
      break;
    case 1:
      bytes.replace(sector_offset, sector_bytes, sector_bytes, '\0');
      break;
    case 2:  // A misdirected write.
      bytes
          .substr(input.ConsumeIntegralInRange<size_t>(0, bytes.size() / kBlockBytes) * kBlockBytes,
                  kBlockBytes)
          .copy(&bytes[sector_offset], bytes.size() - sector_offset);
      break;
    default:
      bytes.resize(offset);
  }
}

void CorruptImage(FuzzedDataProvider& input, SimulatedDisk::Image& image) {
  const auto target = input.ConsumeIntegralInRange(0, 15);
  if (target <= 1) {
    CorruptBytes(input, target == 0 ? image.superblock->bytes : image.watermark);
    return;
  }
  if (image.segments.size() < 2) return;
  const auto pick_segment = [&] {
    return std::next(image.segments.begin(), input.ConsumeIntegral<uint8_t>() % image.segments.size());
  };
  const auto segment = pick_segment();
  if (target == 2) {
    image.segments.erase(segment);
  } else if (target == 3) {
    std::swap(segment->second, pick_segment()->second);
  } else {
    CorruptBytes(input, segment->second.bytes);
    if (target == 4) segment->second.size = segment->second.bytes.size();
  }
}

Task<> CheckRecovery(Scheduler& scheduler, Disk& disk, StoreOptions options) {
  const Result<std::unique_ptr<Store>> store = co_await OpenTestStore(scheduler, disk, options);
  if (!store) co_return;
  for (size_t step = 0; step < kStepCount; ++step) {
    const Result<BlobBytes> bytes = co_await (*store)->ReadBlob(std::to_string(step), 0, UINT32_MAX);
    MENDFS_CHECK(!bytes || bytes->GetView() == MakeContent(step));
    const std::optional<std::string> row = (*store)->Get(Table::kRecords, std::to_string(step));
    MENDFS_CHECK(!row || *row == MakeContent(step).substr(0, 200));
    if (step % 2 == 0) (*store)->EraseBlob(std::to_string(step));
  }
  co_await scheduler.Sleep(3s);  // The scrubber and the compactor read the corrupt segments.
}

}  // namespace
}  // namespace mendfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace mendfs;
  spdlog::set_level(spdlog::level::off);
  static const SimulatedDisk::Image kImage = CreateImage();
  FuzzedDataProvider input(data, size);
  Simulation simulation(1);
  SimulatedHost& host = simulation.AddHost("server");
  SimulatedDisk disk(1);
  disk.RestoreSnapshot(kImage, SimulatedDisk::RestoreMode::kBlockLevel);
  disk.Attach(host);
  StoreOptions options = kOptions;
  options.discards_corrupt_tail = input.ConsumeBool();
  if (input.ConsumeBool()) disk.CutPowerBeforeWriteback();
  for (int count = input.ConsumeIntegralInRange(1, 6); count > 0; --count)
    CorruptImage(input, disk.GetImage());
  MENDFS_CHECK(simulation.Run(CheckRecovery(host, disk, options), std::chrono::hours(1)));
  return 0;
}
