// A simulated farm whose machines have a limited CPU, and an open loop of publishes on it.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/operations.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

struct FarmShape {
  size_t client_count = 200;
  size_t task_count = 4;  // Of each client. Further publishes wait for a task.
  size_t frame_bytes = 100;
  CpuCosts server_costs;
  CpuCosts client_costs;  // Of each of the machines that the clients share.
};

struct LoadResult {
  Duration GetPercentile(size_t percent) const {
    return latencies.at((latencies.size() - 1) * percent / 100);
  }

  double rate = 0;                  // Publishes a second, until the backlog has ended.
  double requests_per_publish = 0;  // That the servers handled.
  std::vector<Duration> latencies;  // From the scheduled start, in ascending order.
};

// Its operations bypass the recorded history, which the checker could not search.
class SimulatedOverloadTest : public testing::Test, public DirectedRun, public TestHooks {
 protected:
  explicit SimulatedOverloadTest(size_t set_count = 1, size_t spare_count = 0, Timing timing = {})
      : DirectedRun(MakeOptions(set_count, spare_count, timing)) {
    test_hooks = this;
    cluster_.fabric.observe_request = [this](const Buffer& /*message*/) { ++request_count_; };
  }
  ~SimulatedOverloadTest() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule /*rule*/) const override { return false; }
  void CountBranch(std::string_view name) override { ++branch_counts_[name]; }
  void RecordDispatch() override { simulation_.ChargeRequest(); }

  void RunScenario(Task<> scenario) { ASSERT_TRUE(simulation_.Run(std::move(scenario), 1h)); }
  Duration GetTime() const { return simulation_.GetTrueTime(); }

  // Each client publishes once before the costs apply, which opens its connections and reserves file ids.
  Task<> StartFarm(FarmShape shape) {
    constexpr size_t kClientHostCount = 4;
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    shape_ = shape;
    content_ = Buffer::Adopt(std::string(shape.frame_bytes, 'x'));
    for (size_t index = 0; index < kClientHostCount; ++index)
      client_hosts_.push_back(&simulation_.AddHost(fmt::format("farm{}", index)));
    for (size_t index = 0; index < shape.client_count; ++index) {
      clients_.push_back(&cluster_.AddClient(*client_hosts_[index % kClientHostCount]));
      co_await PublishFrame(*clients_.back());
    }
    co_await Sleep(1s);
    for (SimulatedServer& server : cluster_.servers) server.host.cpu_costs = shape.server_costs;
    for (SimulatedHost* host : client_hosts_) host->cpu_costs = shape.client_costs;
  }

  // Creates, writes, renames and unlinks a frame.
  Task<Result<>> TryPublishFrame(Session& session) {
    const Location location{kRootId, std::to_string(++frame_count_)};
    const Location temporary{kRootId, location.name + ".tmp"};
    CO_ASSIGN_OR_RETURN(const Attributes file, co_await Create(session, {}, temporary, {S_IFREG | 0644}));
    std::shared_ptr<void> handle = session.KeepOpen(file.file_id, ReportMode::kDeferred);
    CO_RETURN_IF_ERROR(co_await Write(session, {}, file.file_id, 0, content_));
    handle.reset();
    CO_RETURN_IF_ERROR(co_await Rename(session, {}, temporary, location, RenameMode::kReplace));
    co_return co_await Unlink(session, {}, location);
  }

  Task<> PublishFrame(SimulatedClient& client) {
    const Result<> result = co_await TryPublishFrame(client.GetSession());
    if (!result && error_count_++ < 3) ADD_FAILURE() << FormatError(result.error());
  }

  Task<> PublishUntil(SimulatedClient& client, Duration end_time) {
    while (GetTime() < end_time) co_await PublishFrame(client);
  }

  // The best rate of closed loops with short queues, once the servers delete orphans at the same rate.
  Task<double> MeasurePeakRate() {
    double peak_rate = 0;
    for (const auto& [task_count, duration] : {std::pair(8U, 45s), {16U, 15s}, {32U, 15s}}) {
      TaskGroup tasks(client_.host);
      for (size_t index = 0; index < task_count; ++index)
        tasks.Spawn(PublishUntil(*clients_[index % clients_.size()], GetTime() + duration));
      co_await Sleep(duration - 10s);
      const size_t initial_count = frame_count_;
      co_await tasks.WaitForAll();
      peak_rate = std::max(peak_rate, static_cast<double>(frame_count_ - initial_count) / 10);
    }
    co_await Sleep(15s);
    co_return peak_rate;
  }

  // Starts `rate` publishes a second for `duration`, on the clients in turn, and waits for all of them.
  Task<LoadResult> OfferLoad(double rate, Duration duration) {
    const Duration start_time = GetTime();
    const size_t initial_request_count = request_count_;
    const auto publish_count = static_cast<size_t>(rate * std::chrono::duration<double>(duration).count());
    const size_t total_task_count = clients_.size() * shape_.task_count;
    LoadResult result;
    const auto run_task = [&](size_t task_index) -> Task<> {
      SimulatedClient& client = *clients_[task_index % clients_.size()];
      for (size_t index = task_index; index < publish_count; index += total_task_count) {
        const Duration scheduled_time = start_time + Duration(duration.count() / publish_count * index);
        co_await client.host.Sleep(scheduled_time - GetTime());
        co_await PublishFrame(client);
        result.latencies.push_back(GetTime() - scheduled_time);
      }
    };
    TaskGroup tasks(client_.host);
    for (size_t index = 0; index < total_task_count; ++index) tasks.Spawn(run_task(index));
    co_await tasks.WaitForAll();
    std::ranges::sort(result.latencies);
    result.rate =
        static_cast<double>(publish_count) / std::chrono::duration<double>(GetTime() - start_time).count();
    result.requests_per_publish =
        static_cast<double>(request_count_ - initial_request_count) / static_cast<double>(publish_count);
    co_return result;
  }

  FarmShape shape_;
  std::vector<SimulatedHost*> client_hosts_;
  std::vector<SimulatedClient*> clients_;
  std::map<std::string_view, size_t> branch_counts_;
  size_t request_count_ = 0;
  size_t error_count_ = 0;

 private:
  static SimulatedClusterOptions MakeOptions(size_t set_count, size_t spare_count, Timing timing) {
    SimulatedClusterOptions options{.set_count = set_count, .spare_count = spare_count, .timing = timing};
    options.store.segment_bytes = 4U << 20U;
    options.store.memory_bytes = 16U << 20U;
    options.network.keepalive_timeout = 30s;
    options.network.retransmit_timeout = 200ms;
    return options;
  }

  Buffer content_;
  size_t frame_count_ = 0;
};

}  // namespace mendfs
