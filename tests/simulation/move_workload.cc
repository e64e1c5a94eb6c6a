#include "simulation/move_workload.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "base/test_hooks.h"
#include "client/layout/layout_register.h"
#include "simulation/slot_moves.h"
#include "tools/admin/remove_set.h"

namespace mendfs {
namespace {

constexpr size_t kRecentOperationCount = 20;

size_t GetStepIndex(std::string_view step) {
  return std::ranges::find(kMoveSteps, step) - kMoveSteps.begin();
}

void AppendSlots(const RecordedOperation& operation, Random& random, std::vector<Slot>& slots) {
  for (const FileId file_id : {operation.file_id, operation.attributes.value_or(Attributes{}).file_id}) {
    if (file_id != 0) slots.push_back(GetSlot(MakeInodeKey(file_id)));
  }
  for (const Location& location : {operation.location, operation.destination}) {
    if (location.directory_id == 0) continue;
    if (random.DrawChance(0.3)) slots.push_back(GetSlot(MakeInodeKey(location.directory_id)));
    slots.push_back(
        GetSlot(MakeEntryKey(location.directory_id, location.name.empty() ? "a" : location.name)));
  }
}

}  // namespace

MoveWorkload::MoveWorkload(Simulation& simulation, SimulatedCluster& cluster, SimulatedClient& administrator,
                           const Scenario& scenario)
    : active_fault_counts(cluster.servers.size()),
      simulation_(simulation),
      random_(simulation.GetRandom()),
      cluster_(cluster),
      administrator_(administrator),
      scenario_(scenario),
      set_count_(scenario.cluster.set_count),
      step_taken_(administrator.host),
      operations_allowed_(administrator.host) {}

void MoveWorkload::ObserveBranch(std::string_view name) {
  const size_t step_index = GetStepIndex(name);
  if (step_index == kMoveSteps.size()) return;
  ++step_counts_[step_index];
  for (size_t index = 0; index < cluster_.servers.size(); ++index) {
    if (&cluster_.servers[index].host == simulation_.GetRunningHost()) stepping_server_index_ = index;
  }
  step_taken_.NotifyAll();
  if (name == awaited_step_) AllowOperations();
}

bool MoveWorkload::IsRunning() const {
  return workload_ != nullptr && !workload_->IsFinished() &&
         simulation_.GetTrueTime() < kMaxInjectionTime / 2;
}

Task<bool> MoveWorkload::WaitForStep(std::string_view step, Duration timeout) {
  SimulatedHost& host = administrator_.host;
  const size_t& count = step_counts_[GetStepIndex(step)];
  const size_t initial_count = count;
  const TimePoint deadline = host.GetTime() + timeout;
  while (count == initial_count && IsRunning() && host.GetTime() < deadline)
    co_await step_taken_.Wait(std::min(deadline, host.GetTime() + scenario_.cluster.timing.round_timeout));
  co_return count != initial_count;
}

size_t MoveWorkload::DrawInvolvedServerIndex() {
  const ClusterMap& map = administrator_.GetSession().cluster.map;
  const std::optional<size_t> member_index = map.FindInitialMemberIndex(stepping_server_index_);
  if (random_.DrawChance(0.35)) return stepping_server_index_;
  if (member_index && random_.DrawChance(0.55))
    return map.GetInitialServerIndex(random_.DrawElement(GetPeerServerIndexes(*member_index)));
  return map.GetInitialServerIndex(target_set_index_ * kReplicaCount + random_.DrawBelow(kReplicaCount));
}

Task<> MoveWorkload::WaitForSecondMove() {
  repeated_round_count_ = 2;
  const Duration timeout = scenario_.cluster.timing.operation_timeout;
  for (const std::string_view step : {kOpenedStep, kReleasedStep, kOpenedStep}) {
    if (!co_await WaitForStep(step, timeout)) co_return;
  }
  CountBranch("client frozen across two moves");
}

bool MoveWorkload::IsServerInUse(size_t server_index) const {
  const size_t initial_count = cluster_.GetInitialMap().GetServerCount();
  if (server_index < initial_count) return true;
  const size_t set_index = scenario_.cluster.set_count + (server_index - initial_count) / kReplicaCount;
  return set_index < set_count_ && set_index != removed_set_index_;
}

Task<> MoveWorkload::WaitForTurn() {
  while (history_->size() >= allowed_operation_count_) co_await operations_allowed_.Wait();
}

void MoveWorkload::AllowOperations() {
  awaited_step_ = {};
  allowed_operation_count_ =
      history_->size() + 1 + scenario_.workload.operation_count / (scenario_.moves.round_count + 1);
  operations_allowed_.NotifyAll();
}

// Slot 0 has the layout and the move lock, and the next ones the allocators.
std::vector<Slot> MoveWorkload::DrawSlots() {
  std::vector<Slot> candidates = {0, static_cast<Slot>(random_.DrawBelow(kAllocatorCount))};
  for (size_t index = history_->size() - std::min(history_->size(), kRecentOperationCount);
       index < history_->size(); ++index)
    AppendSlots((*history_)[index], random_, candidates);
  std::vector<Slot> slots(random_.DrawOneOf<size_t>({1, 1, 2, 4, 12}));
  for (Slot& slot : slots) slot = random_.DrawElement(candidates);
  return slots;
}

Task<> MoveWorkload::AddSet() {
  target_set_index_ = co_await AddSimulatedSet(administrator_.GetSession(), cluster_);
  set_count_ = target_set_index_ + 1;
  CountBranch("set added");
}

Task<> MoveWorkload::RunRound(std::optional<Slot> busy_slot) {
  Session& session = administrator_.GetSession();
  const Timing& timing = scenario_.cluster.timing;
  if (repeated_round_count_ == 0 || slots_.empty()) slots_ = DrawSlots();
  if (repeated_round_count_ > 0) --repeated_round_count_;
  if (busy_slot && random_.DrawChance(0.8)) slots_.insert(slots_.begin(), *busy_slot);
  const size_t old_target_index =
      session.cluster.map.GetLayout().GetTargetSet(session.cluster.map, slots_[0]);
  if (set_count_ < scenario_.cluster.set_count + scenario_.cluster.added_set_count &&
      (set_count_ == 1 || random_.DrawChance(0.5))) {
    co_await AddSet();
  } else {
    target_set_index_ = (old_target_index + random_.DrawBetween(1, set_count_ - 1)) % set_count_;
  }
  simulation_.Trace("MOVE slots {} to set {}", fmt::join(slots_, " "), target_set_index_);
  // The operations then overlap the later steps.
  awaited_step_ = kMoveSteps[random_.DrawOneOf<size_t>({0, 0, 1, 1, 2, 2, 3, 3, 4, 6, 7})];
  if (random_.DrawChance(0.15)) AllowOperations();
  TaskGroup change(administrator_.host);
  change.Spawn(SetSlotTargets(session, slots_, target_set_index_));
  // A new target within a move cancels its import.
  const bool is_interrupted = random_.DrawChance(0.15);
  co_await WaitForStep(is_interrupted ? kMoveSteps[random_.DrawBelow(6)] : kOpenedStep,
                       timing.operation_timeout);
  if (!awaited_step_.empty()) AllowOperations();
  co_await change.WaitForAll();
  if (is_interrupted || random_.DrawChance(0.4)) repeated_round_count_ = 1;
  if (is_interrupted) co_return;
  if (repeated_round_count_ > 0 && random_.DrawChance(0.7))
    co_await WaitForStep(kReleasedStep, timing.operation_timeout);
  co_await administrator_.host.Sleep(random_.DrawDuration(1ms, 2 * timing.round_timeout));
}

// The planner would also balance the other sets, which moves thousands of empty slots.
Task<> MoveWorkload::DrainSet(size_t set_index) {
  Session& session = administrator_.GetSession();
  simulation_.Trace("DRAIN set {}", set_index);
  const auto drain = [&](Layout& layout) -> Result<> {
    MENDFS_CHECK(set_index > 0);
    const ClusterMap& map = session.cluster.map;
    layout.SetSetState(set_index, SetState::kDraining);
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (layout.GetTargetSet(map, slot) == set_index) layout.SetTargetSet(map, slot, slot % set_index);
    }
    return {};
  };
  while (!co_await ChangeLayout(session, drain))
    co_await session.scheduler.Sleep(session.cluster.timing.round_timeout);
  CountBranch("set drained");
}

// Idle clients then know only a set that is switched off as the owner of some slots.
Task<> MoveWorkload::RemoveDrainedSet(size_t set_index) {
  Session& session = administrator_.GetSession();
  const ClusterMap& map = session.cluster.map;
  const auto counts = std::span(active_fault_counts)
                          .subspan(map.GetInitialServerIndex(set_index * kReplicaCount), kReplicaCount);
  removed_set_index_ = set_index;
  while (!map.IsSetRemoved(set_index)) {
    if (simulation_.GetTrueTime() > kMaxInjectionTime / 2) co_return;
    co_await administrator_.host.Sleep(scenario_.cluster.timing.round_timeout);
    if (std::ranges::max(counts) == 0) std::ignore = co_await RemoveSet(session, set_index);
  }
  CountBranch("set removed");
  for (const size_t server_index : map.removed_server_indexes)
    cluster_.servers[server_index].Crash(random_.DrawOneOf({CrashType::kProcess, CrashType::kPowerLoss}));
}

Task<> MoveWorkload::Run(Workload& workload, const History& history, std::optional<Slot> busy_slot) {
  const MoveOptions& options = scenario_.moves;
  workload_ = &workload;
  history_ = &history;
  if (options.paces_workload) workload.wait_for_turn = [this] { return WaitForTurn(); };
  AllowOperations();
  while (IsRunning() && history.size() < allowed_operation_count_) co_await administrator_.host.Sleep(2ms);
  const size_t max_round_count = options.paces_workload ? options.round_count : 3 * options.round_count;
  size_t round_count = 0;
  do {
    co_await RunRound(busy_slot);
  } while (IsRunning() && ++round_count < max_round_count + repeated_round_count_);
  if (set_count_ > scenario_.cluster.set_count && random_.DrawChance(0.4)) {
    co_await DrainSet(set_count_ - 1);
    if (random_.DrawChance(0.7)) co_await RemoveDrainedSet(set_count_ - 1);
  }
  allowed_operation_count_ = SIZE_MAX;
  operations_allowed_.NotifyAll();
}

}  // namespace mendfs
