// How long a failed or background holder of a FIFO lock delays others while the servers are saturated.
#include <gtest/gtest.h>

#include "register/fifo_lock.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_lock_expiry_test {
namespace {

using LockExpiryTest = SimulatedOverloadTest;

TEST_F(LockExpiryTest, LiveHolderKeepsItsLockAndAFrozenOneLosesItWithin200Milliseconds) {
  const auto scenario = [&]() -> Task<> {
    // Requests then wait for about 35 ms.
    co_await StartFarm({.client_count = 72, .server_costs = {.message = 80us, .request = 400us}});
    for (SimulatedClient* client : clients_) client->tasks.Spawn(PublishUntil(*client, 1h));
    const LockRequest request{.key = MakeInodeKey(kRootId), .scope = kOperationLockScope};
    SimulatedClient& holder = cluster_.AddClient("holder");
    const auto hold_lock = [&]() -> Task<> {
      co_await PublishUntil(holder, GetTime() + 4s);
      FifoLock lock(holder.GetSession().cluster, request);
      std::ignore = co_await lock.Acquire();
      EXPECT_GT(holder.GetSession().cluster.GetSet(0).ExtendTimeout({}), 200ms);
      co_await holder.host.Sleep(1h);
    };
    holder.tasks.Spawn(hold_lock());
    co_await Sleep(5s);
    const Duration freeze_time = GetTime() + 1s;
    const auto freeze_holder = [&]() -> Task<> {
      co_await Sleep(freeze_time - GetTime());
      holder.host.SetFrozen(true);
    };
    TaskScope fault;
    fault.Spawn(freeze_holder());
    FifoLock lock(client_.GetSession().cluster, request);
    std::ignore = co_await lock.Acquire();
    EXPECT_GT(GetTime(), freeze_time);
    EXPECT_LT((GetTime() - freeze_time) / 1ms, 200);
    holder.tasks.CancelAll();
    for (SimulatedClient* client : clients_) client->tasks.CancelAll();
  };
  RunScenario(scenario());
}

class HealerLockTest : public SimulatedOverloadTest, public testing::WithParamInterface<KeyKind> {};

INSTANTIATE_TEST_SUITE_P(Keys, HealerLockTest, testing::Values(KeyKind::kInode, KeyKind::kEntry),
                         [](const auto& info) { return info.param == KeyKind::kInode ? "Inode" : "Entry"; });

TEST_P(HealerLockTest, BackgroundBacklogDelaysNoRoundOfAHealerThatHoldsTheLock) {
  const auto use_processor = [&](SimulatedHost& host, TaskPriority priority) -> Task<> {
    while (true) {
      co_await host.SwitchPriority(priority);
      simulation_.ChargeRequest();
    }
  };
  const auto scenario = [&]() -> Task<> {
    constexpr CpuCosts kCosts{.request = 400us};
    co_await StartFarm({.client_count = 1, .server_costs = kCosts});
    SimulatedClient& healer = cluster_.AddClient("healer", Role::kAdmin);
    healer.host.cpu_costs = kCosts;
    const Location location{kRootId, "frame"};
    EXPECT_TRUE(co_await Create(client_.GetSession(), {}, location, {S_IFREG | 0644}));
    co_await Sleep(2s);
    const Key key =
        GetParam() == KeyKind::kInode ? MakeInodeKey(kRootId) : MakeEntryKey(kRootId, location.name);
    TaskScope backlog;
    for (SimulatedHost* host : {&GetServer(0).host, &GetServer(1).host, &GetServer(2).host, &healer.host}) {
      for (size_t index = 0; index < 600; ++index)
        backlog.Spawn(use_processor(*host, TaskPriority::kCleanup));
    }
    std::optional<Duration> lock_time;
    std::optional<Duration> unlock_time;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const Request request = DecodeRequest(message).value().request;
      if (std::holds_alternative<LockRequest>(request) && !lock_time) lock_time = GetTime();
      if (std::holds_alternative<UnlockRequest>(request)) unlock_time = GetTime();
    };
    co_await healer.host.SwitchPriority(TaskPriority::kCleanup);
    healer.GetSession().proposer.MarkContended(key);
    EXPECT_TRUE(co_await healer.GetSession().proposer.Repair(key));
    co_await Sleep(1s);
    cluster_.fabric.observe_request = {};
    EXPECT_LT((unlock_time.value_or(1h) - lock_time.value_or(0s)) / 1ms, 50);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_lock_expiry_test
