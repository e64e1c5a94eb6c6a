// A set without faults copies almost no bytes by heal, whichever connections the accepts of a file take.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_healthy_set_test {
namespace {

constexpr size_t kKibibyte = 1024;

struct WritePattern {
  const char* name;
  size_t writer_count;
  std::vector<size_t> piece_sizes;  // Used in rotation.
  size_t gap_bytes = 0;             // Between two pieces.
};

class HealthySetTest : public testing::TestWithParam<WritePattern>, public DirectedRun {
 protected:
  static constexpr size_t kTotalBytes = size_t{24} << 20U;

  Task<> WriteFile(FileId file_id) {
    const std::vector<size_t>& sizes = GetParam().piece_sizes;
    uint64_t offset = 0;
    for (size_t index = 0; written_bytes_ < kTotalBytes; ++index) {
      const size_t size = sizes[index % sizes.size()];
      written_bytes_ += size;
      EXPECT_TRUE(
          co_await Write(client_.GetSession(), {}, file_id, offset, Buffer::Adopt(std::string(size, 'x'))));
      offset += size + GetParam().gap_bytes;
    }
  }

  size_t written_bytes_ = 0;
};

TEST_P(HealthySetTest, HealCopiesUnderOneThousandthOfTheBytes) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    std::vector<FileId> file_ids;
    file_ids.reserve(GetParam().writer_count);
    for (size_t index = 0; index < GetParam().writer_count; ++index)
      file_ids.push_back(co_await MakeFile({kRootId, fmt::format("frame{}", index)}, ""));
    TaskGroup writers(client_.host);
    for (const FileId file_id : file_ids) writers.Spawn(WriteFile(file_id));
    co_await writers.WaitForAll();
    co_await Sleep(1s);  // The barrier would copy the accepts that are still in flight.
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    uint64_t healed_bytes = 0;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto status =
          co_await CallReplica(client_.GetSession().cluster.GetSet(0), index, StatusRequest{});
      healed_bytes += status.value().counters.healed_bytes;
      EXPECT_GE(status.value().blob_bytes, written_bytes_);
    }
    EXPECT_LT(healed_bytes, written_bytes_ / 1000);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

// The first four exceed the window of the control connection, and the others its limit for one request.
INSTANTIATE_TEST_SUITE_P(
    Patterns, HealthySetTest,
    testing::Values(WritePattern{"OneWriter", 1, {32 * kKibibyte}},
                    WritePattern{"OneWriterWithGaps", 1, {32 * kKibibyte}, 1},
                    WritePattern{"ManyWriters", 32, {8 * kKibibyte}},
                    WritePattern{"ManyWritersWithGaps", 32, {8 * kKibibyte}, 1},
                    WritePattern{"MixedSizes", 4, {100, 40 * kKibibyte, 64 * kKibibyte}},
                    WritePattern{"MixedSizesWithGaps", 4, {100, 40 * kKibibyte, 64 * kKibibyte}, 1}),
    [](const testing::TestParamInfo<WritePattern>& each) { return each.param.name; });

}  // namespace
}  // namespace mendfs::simulation_healthy_set_test
