// A learner needs a rewrite of each version that only one of its sources holds, and does not know as chosen.
#include "unit/spares_fixture.h"

namespace mendfs::simulation_disputed_key_test {
namespace {

class DisputedKeyTest : public testing::Test, public SparesRun {
 protected:
  DisputedKeyTest() : SparesRun(1, 0) {}
};

TEST_F(DisputedKeyTest, ARebuildOverASlowLinkSendsFewCopiesOfTheLastWrites) {
  constexpr size_t kFileCount = 40;
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> file_ids;
    file_ids.reserve(kFileCount);
    for (size_t index = 0; index < kFileCount; ++index)
      file_ids.push_back(co_await MakeFile({kRootId, std::to_string(index)}, ""));
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    GetServer(2).Crash(CrashType::kProcess);
    Block(GetServer(0).host, {1});
    for (const FileId file_id : file_ids) {
      co_await Execute(
          {.type = OperationType::kAppend, .file_id = file_id, .bytes = std::string(kMaxAtomicBytes, 'a')});
    }
    LoseDisk(1);
    Unblock(GetServer(0).host, {1});
    for (SimulatedServer& server : cluster_.servers) {
      cluster_.fabric.GetLink(server.host) = {4'000'000, 4'000'000};
      server.Start();
    }
    const SimulatedTraffic& traffic = cluster_.fabric.GetTraffic(GetServer(2).host);
    const uint64_t received_bytes = traffic.received_bytes;
    const TimePoint start_time = client_.host.GetTime();
    EXPECT_TRUE(co_await WaitForState(1, ReplicaState::kVoting, 10min));
    EXPECT_LT(client_.host.GetTime() - start_time, 90s);
    EXPECT_LT(traffic.received_bytes - received_bytes, 4 * kFileCount * kMaxAtomicBytes);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.GetLink(server.host) = {};
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_disputed_key_test
