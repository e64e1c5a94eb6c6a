// A simulated cluster of one set and an added one, for tests that script the faults of a slot move.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/moves/move_context.h"
#include "simulation/slot_moves.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

// Installs itself for its lifetime.
class MoveTestHooks final : public TestHooks {
 public:
  explicit MoveTestHooks(Scheduler& scheduler) : branch_counted_(scheduler) { test_hooks = this; }
  ~MoveTestHooks() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule; }
  void CountBranch(std::string_view name) override {
    ++branch_counts[std::string(name)];
    if (auto action = actions.extract(std::string(name))) action.mapped()();
    branch_counted_.NotifyAll();
  }
  // Returns after the turn in which the branch is next taken.
  Task<> WaitForBranch(std::string name) {
    for (const size_t count = branch_counts[name]; branch_counts[name] == count;)
      co_await branch_counted_.Wait();
  }

  std::optional<SafetyRule> disabled_rule;
  std::map<std::string, size_t> branch_counts;
  // Each runs once, inside its branch. It must not crash the running host.
  std::map<std::string, std::function<void()>> actions;

 private:
  Signal branch_counted_;
};

class SlotMoveRun : public DirectedRun {
 protected:
  static constexpr size_t kSourceSet = 0;
  static constexpr size_t kDestinationSet = 1;

  explicit SlotMoveRun(const SimulatedClusterOptions& options = {.added_set_count = 1})
      : DirectedRun(options) {}

  Task<> AddDestination() {
    co_await AddSimulatedSet(admin_, cluster_);
    EXPECT_TRUE(co_await WaitForHeal(admin_));
  }

  // Those with a record on the first replica of the set.
  Task<std::vector<Slot>> ListUsedSlots(size_t set_index) {
    std::set<Slot> slots;
    for (std::optional<Key> key = Key(); key;) {
      const ScanReply page =
          (co_await CallReplica(admin_.cluster.GetSet(set_index), 0, ScanRequest{.begin = *key})).value();
      for (const ScanRow& row : page.rows) {
        if (GetKind(row.key) != KeyKind::kSlotGate) slots.insert(GetSlot(row.key));
      }
      key = page.next_key;
    }
    co_return std::vector(slots.begin(), slots.end());
  }

  Task<MoveStatus> GetMoveStatus(size_t set_index) {
    ReplicaSet& set = admin_.cluster.GetSet(set_index);
    co_return (co_await CallReplica(set, kMoverReplicaIndex, GetMoveStatusRequest{})).value();
  }

  Task<> WaitForRelease(size_t set_index) {
    while (true) {
      const MoveStatus status = co_await GetMoveStatus(set_index);
      if (status.slots_to_move + status.importing_count + status.slots_to_release == 0) co_return;
      co_await Sleep(100ms);
    }
  }

  Task<GateState> GetGateState(size_t set_index, Slot slot) {
    co_return (co_await ReadSlotGate(admin_, set_index, slot)).value().state;
  }

  static Slot GetFileSlot(FileId file_id) { return GetSlot(MakeInodeKey(file_id)); }
  SimulatedServer& GetMember(size_t set_index, size_t replica_index) {
    return GetServer((set_index * kReplicaCount) + replica_index);
  }
  SimulatedServer& GetMover() { return GetMember(kSourceSet, kMoverReplicaIndex); }
  Duration GetTime() const { return simulation_.GetTrueTime(); }

  MoveTestHooks hooks_{client_.host};
  Session& admin_ = client_.GetSession();
  SimulatedClient& user_ = cluster_.AddClient("user");
};

}  // namespace mendfs
