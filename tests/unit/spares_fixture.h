// A simulated cluster with spares at production timing, in which one safety rule may be disabled.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <string>

#include "base/test_hooks.h"
#include "rpc/server_connection.h"
#include "tools/admin/health.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

class SparesRun : public DirectedRun, public TestHooks {
 public:
  static constexpr Duration kReplaceAfter = 20s;
  static constexpr size_t kFileBytes = size_t{64} << 10U;  // Too large to travel with its record.

  explicit SparesRun(size_t set_count = 1, size_t spare_count = 2,
                     std::optional<SafetyRule> disabled_rule = std::nullopt)
      : SparesRun({.set_count = set_count, .spare_count = spare_count}, disabled_rule) {}
  explicit SparesRun(const SimulatedClusterOptions& options,
                     std::optional<SafetyRule> disabled_rule = std::nullopt)
      : DirectedRun(SetReplaceAfter(options)), disabled_rule_(disabled_rule) {
    test_hooks = this;
  }
  ~SparesRun() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule_; }
  void CountBranch(std::string_view name) override {
    ++branch_counts_[std::string(name)];
    if (name == "standby joins a set" && handle_join_) std::exchange(handle_join_, {})();
  }

 protected:
  static std::string MakeContent(const std::string& name) { return name + std::string(kFileBytes, 'x'); }

  Task<FileId> Publish(SimulatedClient& client, std::string name) {
    return Execute(
        client, {.type = OperationType::kPublish, .location = {kRootId, name}, .bytes = MakeContent(name)});
  }

  // Uses a new client, which knows only the configuration. Returns 0 if the name has its content.
  Task<int> ReadFile(std::string name) {
    SimulatedClient& reader = cluster_.AddClient("reader");
    const RecordedOperation* lookup =
        co_await Record(reader, {.type = OperationType::kLookUp, .location = {kRootId, name}});
    if (!lookup->attributes) co_return lookup->error_code;
    const RecordedOperation* read = co_await Record(
        reader,
        {.type = OperationType::kRead, .file_id = lookup->attributes->file_id, .length = kMaxAtomicBytes});
    co_return read->error_code == 0 && read->bytes != MakeContent(name) ? EILSEQ : read->error_code;
  }

  Task<Result<ServerStatus>> FetchStatus(size_t server_index, Duration timeout = 1s) {
    ServerConnection server = Connect(server_index);
    co_return co_await server.Call(StatusRequest{}, timeout);
  }

  Task<HealSummary> FetchSummary() { co_return (co_await FetchHealSummary(client_.GetSession())).value(); }

  Task<std::vector<size_t>> ListMembers() {
    std::vector<size_t> server_indexes;
    for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession()))
      server_indexes.push_back(report.server_index);
    co_return server_indexes;
  }

  // Returns false after the timeout.
  Task<bool> WaitForState(size_t server_index, ReplicaState state, Duration timeout = 1min) {
    for (const TimePoint deadline = client_.host.GetTime() + timeout; client_.host.GetTime() < deadline;) {
      const Result<ServerStatus> status = co_await FetchStatus(server_index);
      if (status && status->state == state) co_return true;
      co_await Sleep(5ms);
    }
    co_return false;
  }

  // Like `server replace`, without its checks. Returns once the spare knows that it is a member.
  // `handle_join` runs at that instant, before the spare has stored that.
  Task<> Replace(size_t server_index, size_t spare_index, std::function<void()> handle_join = [] {}) {
    const ServerStatus member = (co_await FetchStatus(server_index)).value();
    handle_join_ = std::move(handle_join);
    ServerConnection spare = Connect(spare_index);
    // A call that has timed out may have taken effect.
    while (handle_join_ &&
           (co_await spare.Call(ClaimMemberRequest{member.member_index, member.member_id.value_or(0)}, 1s)) !=
               std::string())
      co_await Sleep(10ms);
    while (handle_join_) co_await Sleep(1ms);
  }

  void Block(const SimulatedHost& source, std::initializer_list<size_t> server_indexes) {
    for (const size_t index : server_indexes) cluster_.fabric.Block(source, GetServer(index).host);
  }
  void Unblock(const SimulatedHost& source, std::initializer_list<size_t> server_indexes) {
    for (const size_t index : server_indexes) cluster_.fabric.Unblock(source, GetServer(index).host);
  }

  void LoseDisk(size_t server_index) {
    GetServer(server_index).Crash(CrashType::kProcess);
    GetServer(server_index).disk.Wipe();
  }

  std::map<std::string, size_t> branch_counts_;

 private:
  static SimulatedClusterOptions SetReplaceAfter(SimulatedClusterOptions options) {
    options.timing.replace_after = kReplaceAfter;
    return options;
  }

  ServerConnection Connect(size_t server_index) {
    ClusterClient& cluster = client_.GetSession().cluster;
    return {cluster, server_index, cluster.map.GetServerAddress(server_index)};
  }

  std::optional<SafetyRule> disabled_rule_;
  std::function<void()> handle_join_;
};

}  // namespace mendfs
