// How long the FIFO lock of a failed holder delays others while the servers are saturated.
#include <gtest/gtest.h>

#include "register/fifo_lock.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs {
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

}  // namespace
}  // namespace mendfs
