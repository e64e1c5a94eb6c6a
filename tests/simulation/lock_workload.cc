#include "simulation/lock_workload.h"

#include <sys/stat.h>

#include <algorithm>

#include "client/inodes.h"
#include "client/operations.h"
#include "simulation/fault_injector.h"
#include "simulation/slot_moves.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

constexpr Duration kLockRunTimeLimit = 10min;
constexpr size_t kClientCount = 3;
constexpr uint64_t kOwnersPerClient = 2;
// Each append is one byte: the number of its critical section.
constexpr size_t kSectionCount = 40;
constexpr size_t kStepsPerSection = 3;
// As in production. A shorter timeout may end before a client has replaced a dead connection.
constexpr int kMinRoundsPerTimeout = 5;

Scenario DrawLockScenario(Random& random, const RunOptions& options) {
  Scenario scenario = DrawScenario(random, options.fault_level, options.moves_slots);
  const Duration min_timeout = scenario.fault_level == FaultLevel::kNone ? 1s : 30ms;
  Timing& timing = scenario.cluster.timing;
  timing.file_lock_timeout = random.DrawDuration(min_timeout, 10 * min_timeout);
  if (random.DrawChance(0.3)) {
    timing.file_lock_timeout =
        std::max(timing.file_lock_timeout, kMinRoundsPerTimeout * timing.round_timeout);
  }
  timing.silent_client_lifetime = 8 * timing.file_lock_timeout;
  return scenario;
}

class LockRun final : public TestHooks {
 public:
  LockRun(uint64_t seed, const RunOptions& options, LockFencing fencing)
      : disabled_rule_(options.disabled_rule),
        fencing_(fencing),
        simulation_(seed, options.is_tracing),
        random_(simulation_.GetRandom()),
        scenario_(DrawLockScenario(random_, options)),
        timeout_(scenario_.cluster.timing.file_lock_timeout),
        cluster_(simulation_, scenario_.cluster),
        administrator_(cluster_.AddClient("admin", Role::kAdmin)) {
    for (size_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(&cluster_.AddClient(fmt::format("l{}", index)));
    }
    max_separate_holder_count = 1 + random_.DrawBelow(3);
    if (options.moves_slots) moves_.emplace(simulation_, cluster_, administrator_, scenario_);
    test_hooks = this;
  }

  ~LockRun() override {
    test_hooks = nullptr;
    for (SimulatedClient* client : clients_) client->tasks.CancelAll();
  }

  // See KnownIssueNewSetFormsAfterTheLossOfOneDisk.
  bool IsDisabled(SafetyRule rule) const override {
    return rule == disabled_rule_ || rule == SafetyRule::kFirstVoteNeedsBothPeers;
  }

  void CountBranch(std::string_view name) override {
    simulation_.Trace("BRANCH {}", name);
    ++event_counts_[std::string(name)];
    if (moves_) moves_->ObserveBranch(name);
  }

  RunReport Execute() {
    const auto run = [this]() -> Task<> { Report(co_await RunPhases()); };
    if (!simulation_.Run(run(), kLockRunTimeLimit))
      Report(MakeError(EAGAIN, "the lock workload did not end"));
    return {verdict_, simulation_.GetTraceHash(), event_counts_};
  }

 private:
  void Report(Result<> result) {
    if (verdict_) verdict_ = std::move(result);
  }

  Task<Result<>> RunPhases() {
    Session& session = administrator_.GetSession();
    CO_RETURN_IF_ERROR(co_await WaitForHeal(session));
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await Create(session, {}, {kRootId, "locked"}, {.mode = S_IFREG}));
    file_id_ = file.file_id;
    CO_RETURN_IF_ERROR(co_await ReadInode(session, file_id_));
    // The fault injector follows the general workload, whose history this run does not check.
    Signal trigger(administrator_.host);
    Recorder recorder(simulation_);
    Workload workload(simulation_, cluster_, scenario_, recorder, trigger);
    silences_ = &workload.GetSilences();
    for (SimulatedClient* client : clients_) StartClient(*client);
    FaultInjector injector(simulation_, cluster_, administrator_, scenario_, workload, recorder.GetHistory(),
                           trigger, /*takeover=*/trigger, moves_ ? &*moves_ : nullptr);
    TaskGroup faults(administrator_.host);
    if (moves_) faults.Spawn(moves_->Run(workload, recorder.GetHistory(), GetSlot(MakeInodeKey(file_id_))));
    faults.Spawn(injector.Run());
    co_await InjectClientFaults();
    co_await faults.WaitUntilBelow(1);
    if (moves_) CO_RETURN_IF_ERROR(co_await WaitForMoves(session));
    CO_RETURN_IF_ERROR(co_await WaitForHeal(session));
    co_await administrator_.host.Sleep(2 * scenario_.cluster.timing.GetSilenceLimit() +
                                       scenario_.cluster.timing.operation_timeout * 4);
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id_));
    if (!inode->lock_holders.empty()) co_return MakeError(EUCLEAN, "a lock holder remains");
    CO_ASSIGN_OR_RETURN(const Buffer content, co_await Read(session, file_id_, 0, kMaxAtomicBytes));
    co_return CheckContent(content.GetView());
  }

  Task<> InjectClientFaults() {
    while (std::ranges::any_of(clients_, [](SimulatedClient* client) { return !client->tasks.IsEmpty(); })) {
      co_await administrator_.host.Sleep(random_.DrawDuration(1ms, timeout_));
      if (scenario_.fault_level == FaultLevel::kNone) continue;
      SimulatedClient& client = *random_.DrawElement(clients_);
      if (random_.DrawChance(0.3)) {
        client.Restart(random_.DrawOneOf({CrashType::kProcess, CrashType::kPowerLoss}));
        StartClient(client);
      } else {
        const size_t period_index = silences_->BeginPeriod();
        client.host.SetFrozen(true);
        co_await administrator_.host.Sleep(random_.DrawDuration(timeout_ / 2, 3 * timeout_));
        client.host.SetFrozen(false);
        silences_->EndPeriod(period_index);
      }
    }
  }

  void StartClient(SimulatedClient& client) {
    for (uint64_t owner_id = 1; owner_id <= kOwnersPerClient; ++owner_id) {
      client.tasks.Spawn(RunOwner(client.GetSession(), owner_id));
    }
  }

  // All ranges include offset 10. Equal shared locks join one holder.
  RangeLock DrawLock() {
    if (random_.DrawChance(equal_lock_probability_)) return {LockMode::kShared, {0, 20}};
    return {random_.DrawChance(0.3) ? LockMode::kShared : LockMode::kExclusive,
            {random_.DrawBelow(10), 11 + random_.DrawBelow(10)}};
  }

  Task<> RunOwner(Session& session, uint64_t owner_id) {
    FileLocks& locks = session.file_locks;
    const auto allow_wait = [] { return Result<>(); };
    while (acknowledged_counts_.size() < kSectionCount) {
      const size_t section = acknowledged_counts_.size();
      acknowledged_counts_.push_back(0);
      const LockCaller caller{file_id_, section, owner_id};
      const RangeLock lock = DrawLock();
      const CallContext call(session.cluster.tracer.calls);
      const Duration start_time = silences_->GetTime();
      Result<> result = co_await locks.SetLock(caller, {.lock = lock}, allow_wait);
      if (result) {
        result = co_await RunSection(session, caller, lock.mode);
        Report(CheckHolderWasNotEvicted(session, caller, start_time));
      }
      simulation_.Trace("section {} ends: {}", section, result ? "ok" : FormatError(result.error()));
      ++event_counts_[result ? "lock section completed" : "lock section failed"];
      if (HasErrorCode(result, EILSEQ) || scenario_.fault_level == FaultLevel::kNone) Report(result);
      if (random_.DrawChance(0.3))
        std::ignore = co_await locks.SetLock(caller, {.lock = {.range = lock.range}}, allow_wait);
      if (random_.DrawChance(0.5))
        co_await locks.CloseDescriptor({file_id_, section, random_.DrawChance(0.5) ? owner_id : 0});
      co_await locks.CloseDescription(file_id_, section);
    }
  }

  // Only a silent client may lose a lock, whatever happens to the servers.
  Result<> CheckHolderWasNotEvicted(Session& session, const LockCaller& caller, Duration start_time) const {
    if (session.file_locks.MakeFence(caller).CheckKnownState() ||
        timeout_ < kMinRoundsPerTimeout * scenario_.cluster.timing.round_timeout ||
        silences_->SumSince(start_time) >= timeout_ / 4)
      return {};
    return MakeError(EAGAIN, "section {} lost its lock although its client was not silent",
                     caller.description_id);
  }

  // Under the lock, the file grows only by the section's own appends.
  Task<Result<>> RunSection(Session& session, LockCaller caller, LockMode mode) {
    const size_t section = caller.description_id;
    const auto make_fence = [&] {
      return fencing_ == LockFencing::kEnabled ? session.file_locks.MakeFence(caller) : LockFence();
    };
    std::optional<uint64_t> expected_size;
    for (size_t step = 0; step < kStepsPerSection; ++step) {
      co_await session.scheduler.Sleep(
          random_.DrawDuration(10us, random_.DrawChance(0.03) ? 2 * timeout_ : 5ms));
      if (mode == LockMode::kShared && random_.DrawChance(0.1)) {
        // A member leaves its holder for an upgrade, also if that is refused.
        const Result<> upgraded = co_await session.file_locks.SetLock(
            caller, {.lock = {LockMode::kExclusive, {10, 11}}}, [] { return Result<>(MakeError(EAGAIN)); });
        // The shared lock also outlasts an upgrade whose outcome is unknown.
        const bool is_unknown = HasErrorCode(upgraded, EIO) && scenario_.fault_level != FaultLevel::kNone;
        if (!HasErrorCode(upgraded, EAGAIN) && !is_unknown) CO_RETURN_IF_ERROR(upgraded);
        if (upgraded) mode = LockMode::kExclusive;
      }
      const bool appends = mode == LockMode::kExclusive && random_.DrawChance(0.7);
      uint64_t size = 0;
      if (appends) {
        const Buffer bytes = Buffer::Adopt(std::string(1, static_cast<char>(section)));
        CO_ASSIGN_OR_RETURN(size, co_await Write(session, {}, file_id_, std::nullopt, bytes, make_fence()));
        ++acknowledged_counts_[section];
      } else {
        CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await Read(session, file_id_, 0, kMaxAtomicBytes, make_fence()));
        size = bytes.GetSize();
      }
      if (expected_size && size != *expected_size) {
        co_return MakeError(EILSEQ, "section {} saw size {} instead of {} under its lock", section, size,
                            *expected_size);
      }
      expected_size = size + (appends ? 1 : 0);
    }
    co_return co_await CheckAndChangeLinks(session, section, mode);
  }

  // An exclusive section ends with an unlink. After an eviction that may still be unsettled, so faults skip
  // this.
  Task<Result<>> CheckAndChangeLinks(Session& session, size_t section, LockMode mode) const {
    if (scenario_.fault_level != FaultLevel::kNone) co_return {};
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id_));
    if (inode->link_ids.size() != 1)
      co_return MakeError(EILSEQ, "section {} saw {} links instead of 1", section, inode->link_ids.size());
    if (mode != LockMode::kExclusive) co_return {};
    const Location location{kRootId, fmt::format("link{}", section)};
    CO_RETURN_IF_ERROR(co_await CreateHardLink(session, {}, file_id_, location));
    co_return co_await Unlink(session, {}, location);
  }

  // Also covers the appends that failed or whose client was killed.
  Result<> CheckContent(std::string_view content) const {
    for (size_t section = 0; section < kSectionCount; ++section) {
      const auto byte = static_cast<char>(section);
      const auto count = static_cast<size_t>(std::ranges::count(content, byte));
      if (count < acknowledged_counts_[section])
        return MakeError(EILSEQ, "section {} lost an append", section);
      if (count > 0 && content.rfind(byte) - content.find(byte) + 1 != count) {
        return MakeError(EILSEQ, "the appends of section {} are interleaved with others", section);
      }
    }
    return {};
  }

  std::optional<SafetyRule> disabled_rule_;
  LockFencing fencing_;
  Simulation simulation_;
  Random& random_;
  Scenario scenario_;
  Duration timeout_;
  double equal_lock_probability_ = random_.DrawOneOf({0.0, 0.3, 0.7});
  SimulatedCluster cluster_;
  SimulatedClient& administrator_;
  std::optional<MoveWorkload> moves_;
  std::vector<SimulatedClient*> clients_;
  SilenceLog* silences_ = nullptr;  // During RunPhases.
  FileId file_id_ = 0;
  std::vector<size_t> acknowledged_counts_;  // By section.
  EventCounts event_counts_;
  Result<> verdict_;
};

}  // namespace

RunReport RunLockSeed(uint64_t seed, const RunOptions& options, LockFencing fencing) {
  return LockRun(seed, options, fencing).Execute();
}

}  // namespace mendfs
