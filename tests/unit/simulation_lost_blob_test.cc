// Files that reference blobs which no replica holds.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "simulation_fixture.h"
#include "support/invalid_records.h"

namespace mendfs::simulation_lost_blob_test {
namespace {

class LostBlobTest : public testing::Test, public DirectedRun {
 protected:
  uint64_t GetSentBytes() { return cluster_.fabric.GetTraffic(GetServer(0).host).sent_bytes; }

  Task<> StoreValue(Value value) {
    const std::vector<Status> statuses = co_await SendAccept(client_.GetSession(), key_, Encode(value));
    EXPECT_EQ(statuses, std::vector(kReplicaCount, Status::kOk));
  }

  const Key key_ = MakeInodeKey(MakeFileId(1000, 1, 0));
};

TEST_F(LostBlobTest, AuditsAndBarriersBackOffUntilTheFileChanges) {
  constexpr uint16_t kPageCount = 2000;
  Inode inode{.mode = S_IFREG, .size = kPageCount, .link_ids = {{1, 1}}};
  for (uint16_t index = 0; index < kPageCount; ++index)
    inode.extent_map.pages.push_back({index, {{.sequence = 1}, index, 55}, 1});
  bool is_healed = false;
  const auto wait_for_heal = [&]() -> Task<> {
    is_healed = (co_await WaitForHeal(client_.GetSession())).has_value();
  };
  const auto scenario = [&]() -> Task<> {
    co_await StoreValue({.content = inode});
    TaskScope command;
    command.Spawn(wait_for_heal());
    co_await Sleep(1min);
    const uint64_t sent_bytes = GetSentBytes();
    co_await Sleep(1min);
    EXPECT_FALSE(is_healed);
    // One audit asks each peer for each page, in about 150 bytes, and answers as many requests.
    EXPECT_LT(GetSentBytes() - sent_bytes, 4 * 4 * 150 * kPageCount);
    co_await StoreValue({});
    co_await Sleep(2s);
    EXPECT_TRUE(is_healed);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_lost_blob_test
