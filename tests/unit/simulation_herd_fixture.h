// Hundreds of clients that make the same call at the same time, as the tasks of one job do.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/envelope.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

struct HerdCost {
  Duration duration{};       // Until the last client has finished.
  double request_count = 0;  // For each client, with its pings.
};

class HerdTest : public testing::Test, public DirectedRun {
 protected:
  using Step = std::function<Task<>(Session& session, size_t client_index)>;

  static constexpr Duration kRoundTrip = 2ms;
  // The clients start within this time.
  static constexpr Duration kStartInterval = 10ms;

  HerdTest() : DirectedRun({.set_count = 4}) {}

  void AddClients(size_t client_count) {
    cluster_.fabric.conditions.delay = kRoundTrip / 2;
    for (size_t index = 0; index < client_count; ++index)
      clients_.push_back(&cluster_.AddClient(fmt::format("c{}", clients_.size())));
  }

  // Runs `step` on all clients, and records its cost as properties that start with `name`.
  Task<HerdCost> RunHerd(std::string name, Step step) {
    std::map<std::string, double> counts_by_type;
    HerdCost cost;
    const double share = 1.0 / static_cast<double>(clients_.size());
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message);
      if (!decoded || IsConnectionOrPeerRequest(decoded->request)) return;
      std::visit([&](const auto& request) { counts_by_type[typeid(request).name()] += share; },
                 decoded->request);
      cost.request_count += share;
    };
    const TimePoint start_time = client_.host.GetTime();
    const auto run_step = [&](size_t index) -> Task<> {
      co_await clients_[index]->host.Sleep(client_.host.DrawDuration(kStartInterval));
      co_await step(clients_[index]->GetSession(), index);
    };
    TaskGroup steps(client_.host);
    for (size_t index = 0; index < clients_.size(); ++index) steps.Spawn(run_step(index));
    co_await steps.WaitForAll();
    cost.duration = client_.host.GetTime() - start_time;
    cluster_.fabric.observe_request = nullptr;
    std::string text = fmt::format("{} ms, {:.1f} requests", cost.duration / 1ms, cost.request_count);
    for (const auto& [type, count] : counts_by_type)
      text += fmt::format("; {} {:.1f}", boost::core::demangle(type.c_str()), count);
    RecordProperty(name, text);
    co_return cost;
  }

  // The calls of a herd are not in the history that ExpectCorrectRun checks.
  void RunScenario(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  const Credentials root_;
  std::vector<SimulatedClient*> clients_;

 private:
  template <typename... Types>
  static bool HoldsAnyOf(const Request& request) {
    return (std::holds_alternative<Types>(request) || ...);
  }
  static bool IsConnectionOrPeerRequest(const Request& request) {
    return HoldsAnyOf<AnnounceChannelRequest, HelloRequest, StatusRequest, DigestRequest, ListClientsRequest>(
        request);
  }
};

}  // namespace mendfs
