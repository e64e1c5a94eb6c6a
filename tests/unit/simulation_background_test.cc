// The background work of the servers keeps up with a continuous load.
#include <gtest/gtest.h>

#include <variant>

#include "rpc/envelope.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_background_test {
namespace {

struct AcceptLoad {
  size_t key_count = 0;
  size_t keys_per_millisecond = 0;
  bool skips_one_replica = false;  // Each replica then misses a third of the keys.
};

class SimulatedBackgroundTest : public testing::Test, public DirectedRun {
 protected:
  explicit SimulatedBackgroundTest(Timing timing = {})
      : DirectedRun({.timing = timing, .store = {.segment_bytes = 8U << 20U, .memory_bytes = 256U << 20U}}) {}

  // Stores tombstones on new keys, in an open loop.
  Task<> SendAccepts(AcceptLoad load) {
    Session& session = writer_.GetSession();
    co_await GetServerStatuses(session);  // Connects.
    for (size_t key_index = 0; key_index < load.key_count; ++key_index) {
      const Key key = MakeInodeKey((FileId{1} << 40U) + key_index);
      const AcceptRequest request{.key = key,
                                  .record = {{session.proposer.MakeBallot(key), 1}, Encode(Value())}};
      for (size_t index = 0; index < kReplicaCount; ++index) {
        if (!load.skips_one_replica || index != key_index % kReplicaCount)
          session.cluster.GetSet(0).GetChannel(index).SendOneWay(request);
      }
      if (key_index % load.keys_per_millisecond == 0) co_await writer_.host.Sleep(1ms);
    }
  }

  SimulatedClient& writer_ = cluster_.AddClient("writer");
};

// Only a row of a pending table causes a repair digest.
TEST_F(SimulatedBackgroundTest, HealthySetWithLongTurnsKeepsMarksDeferred) {
  // Over twice the capacity of DeferredKeys.
  constexpr size_t kKeyCount = 300000;
  size_t repair_key_count = 0;
  cluster_.fabric.observe_request = [&](const Buffer& message) {
    const Result<RequestEnvelope> envelope = DecodeRequest(message);
    const auto* digest = envelope ? std::get_if<DigestRequest>(&envelope->request) : nullptr;
    if (digest != nullptr && digest->is_repair) repair_key_count += digest->items.size();
  };
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    for (SimulatedServer& server : cluster_.servers) server.host.SetStalls(1, 100ms);
    co_await SendAccepts({.key_count = kKeyCount, .keys_per_millisecond = 60});
    co_await Sleep(5s);
    for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession()))
      EXPECT_GE(report.status.value().record_count, kKeyCount);
    EXPECT_EQ(repair_key_count, 0);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

class SimulatedCollectorTest : public SimulatedBackgroundTest {
 protected:
  SimulatedCollectorTest() : SimulatedBackgroundTest({.server_settle_delay = 1s, .orphan_lifetime = 3s}) {}
};

TEST_F(SimulatedCollectorTest, OrphanIsDeletedWhileEveryReplicaIsCatchingUp) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await MakeFile({kRootId, "file"}, "bytes");
    co_await Execute({.type = OperationType::kUnlink, .location = {kRootId, "file"}});
    co_await SendAccepts({.key_count = 100000, .keys_per_millisecond = 10, .skips_one_replica = true});
    for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession()))
      EXPECT_EQ(report.status.value().blob_count, 0);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_background_test
