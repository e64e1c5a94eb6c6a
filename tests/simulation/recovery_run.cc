#include "simulation/recovery_run.h"

#include <sys/stat.h>

#include <algorithm>
#include <numeric>

#include "client/layout/layout_register.h"
#include "client/operations.h"
#include "client/operations/open.h"
#include "server/node/offline_changes.h"
#include "simulation/final_check.h"
#include "simulation/message_format.h"
#include "simulation/slot_moves.h"
#include "simulation/surviving_files.h"
#include "tools/admin/repair_tree.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

constexpr size_t kRecoverySetCount = 3;
constexpr size_t kRecoveryDirectoryCount = 4;
constexpr Duration kRecoveryTimeLimit = 1h;
constexpr std::array<std::string_view, 7> kRecoveryBranches = {
    "move: claimed",   "move: copied", "move: sealed",  "move: delta imported",
    "move: committed", "move: opened", "move: released"};

SimulatedClusterOptions MakeRecoveryClusterOptions() {
  SimulatedClusterOptions options{.set_count = kRecoverySetCount, .spare_count = 1};
  // The spare only remembers the slot map, so that the members of each set stay the same servers.
  options.timing.replace_after = 24h;
  return options;
}

class RecoveryRun final : public TestHooks {
 public:
  RecoveryRun(uint64_t seed, const RunOptions& options)
      : options_(options), simulation_(seed, options.is_tracing) {
    cluster_.fabric.format_message = MessageFormatter();
    test_hooks = this;
  }
  ~RecoveryRun() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == options_.disabled_rule; }

  void CountBranch(std::string_view name) override {
    simulation_.Trace("BRANCH {}", name);
    ++event_counts_[std::string(name)];
    branch_counted_.NotifyAll();
  }

  RunReport Execute() {
    Result<> verdict;
    const auto run = [&]() -> Task<> { verdict = co_await RunRounds(); };
    if (!simulation_.Run(run(), kRecoveryTimeLimit)) verdict = MakeError(EAGAIN, "{} did not end", phase_);
    return {std::move(verdict), simulation_.GetTraceHash(), std::move(event_counts_)};
  }

 private:
  struct TrackedFile {
    std::string content;
    std::vector<Location> locations;  // Each name that it has had, the oldest first.
    std::shared_ptr<void> handle;     // A file with a handle has been unlinked.
  };

  struct Backup {
    std::vector<size_t> set_indexes;
    std::vector<SimulatedDisk::Image> images;  // Of their members, which were stopped together.
  };

  Session& GetSession() { return operator_.GetSession(); }
  Waiter Sleep(Duration duration) { return operator_.host.Sleep(duration); }
  std::string MakeName() { return std::to_string(name_count_++); }

  void StartPhase(std::string_view phase) {
    simulation_.Trace("PHASE {}", phase);
    phase_ = phase;
  }

  std::vector<SimulatedServer*> GetMembers(size_t set_index) {
    std::vector<SimulatedServer*> members;
    members.reserve(kReplicaCount);
    for (size_t index = 0; index < kReplicaCount; ++index)
      members.push_back(&cluster_.servers[set_index * kReplicaCount + index]);
    return members;
  }

  Task<Result<>> RunRounds() {
    CO_RETURN_IF_ERROR(co_await WaitForHeal(GetSession()));
    for (uint64_t count = random_.DrawBetween(1, 2); count > 0; --count) {
      StartPhase("the workload");
      CO_RETURN_IF_ERROR(co_await RunWorkload());
      co_await RollBack();
      StartPhase("the recovery");
      co_await StartServers();
      CO_RETURN_IF_ERROR(co_await WaitForHeal(GetSession()));
      co_await RemoveRevivedNames();
      co_await Sleep(3 * timing_.orphan_lifetime);
      StartPhase("the repair");
      CO_RETURN_IF_ERROR(co_await Repair());
      holder_.host.SetFrozen(false);
      co_await SetPaused(false);
      CO_RETURN_IF_ERROR(co_await WaitForMoves(GetSession()));
      co_await Sleep(3 * timing_.orphan_lifetime);
      CO_RETURN_IF_ERROR(co_await CheckFiles());
    }
    co_return (co_await CheckConsistency(GetSession())).map([](const FsckReport&) {});
  }

  Task<Result<>> RunWorkload() {
    // A rollback may have removed the earlier ones.
    directory_ids_.clear();
    for (size_t index = 0; index < kRecoveryDirectoryCount; ++index) {
      const Location location{kRootId, MakeName()};
      CO_RETURN_IF_ERROR(
          co_await Create(GetSession(), {}, location, {.mode = S_IFDIR | 0777, .shard_count = 1}));
      CO_ASSIGN_OR_RETURN(const Attributes directory, co_await LookUp(GetSession(), {}, location));
      directory_ids_.push_back(directory.file_id);
      slots_.insert(GetSlot(MakeGuardKey(directory.file_id, 0)));
    }
    for (size_t index = 0; index < 2 * kRecoveryDirectoryCount; ++index)
      CO_RETURN_IF_ERROR(co_await PublishNewFile());
    if (random_.DrawChance(0.6)) CO_RETURN_IF_ERROR(co_await HoldFile());
    backup_.reset();
    const uint64_t step_count = random_.DrawBetween(2, 6);
    const uint64_t backup_step = random_.DrawBelow(step_count);
    for (uint64_t step = 0; step < step_count; ++step) {
      co_await SetPaused(false);
      co_await StartMoves();
      if (step == backup_step) co_await TakeBackup();
      if (random_.DrawChance(0.3)) co_await SetPaused(true);
      co_await Sleep(random_.DrawDuration(10ms, 8s));
      for (uint64_t count = random_.DrawBelow(6); count > 0; --count)
        CO_RETURN_IF_ERROR(co_await (random_.DrawChance(0.3) ? PublishNewFile() : RenameFile()));
    }
    // Lets the spare store the slot map.
    if (random_.DrawChance(0.5)) co_await Sleep(4 * timing_.reachability_interval);
    co_return {};
  }

  Task<Result<>> PublishNewFile() {
    const Location location{random_.DrawElement(directory_ids_), MakeName()};
    std::string rest = "content of " + location.name;
    const TrackedFile file{rest, {location}};
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return Buffer::Copy(std::exchange(rest, {}));
    };
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await PublishFile(GetSession(), {}, location, 0644, RenameMode::kReplace, read_content));
    files_[attributes.file_id] = file;
    new_file_ids_.push_back(attributes.file_id);
    slots_.insert(GetSlot(MakeInodeKey(attributes.file_id)));
    co_return {};
  }

  Task<Result<>> RenameFile() {
    TrackedFile& file = files_.at(random_.DrawElement(new_file_ids_));
    const Location destination{random_.DrawElement(directory_ids_), MakeName()};
    CO_RETURN_IF_ERROR(
        co_await Rename(GetSession(), {}, file.locations.back(), destination, RenameMode::kReplace));
    file.locations.push_back(destination);
    co_return {};
  }

  // The report of the frozen holder stays at the file's first set, and delays the release of its slot.
  Task<Result<>> HoldFile() {
    const FileId file_id = new_file_ids_.back();
    new_file_ids_.pop_back();
    TrackedFile& file = files_.at(file_id);
    file.handle = holder_.GetSession().KeepOpen(file_id);
    CO_RETURN_IF_ERROR(co_await ConfirmOpen(holder_.GetSession(), file_id, /*expects_read=*/false));
    CO_RETURN_IF_ERROR(co_await Unlink(GetSession(), {}, file.locations.back()));
    co_await Sleep(timing_.lease_duration);
    holder_.host.SetFrozen(true);
    co_return {};
  }

  Task<> SetPaused(bool is_paused) {
    const auto set_paused = [&](Layout& layout) -> Result<> {
      layout.is_paused = is_paused;
      return {};
    };
    while (!co_await ChangeLayout(GetSession(), set_paused)) co_await Sleep(timing_.round_timeout);
  }

  // Returns within one of the moves, if any starts.
  Task<> StartMoves() {
    std::vector<Slot> slots;
    std::ranges::copy_if(slots_, std::back_inserter(slots), [this](Slot) { return random_.DrawChance(0.7); });
    const std::string branch(random_.DrawElement(kRecoveryBranches));
    const uint64_t expected_count = event_counts_[branch] + random_.DrawBetween(1, 3);
    destination_index_ = random_.DrawBelow(kRecoverySetCount);
    co_await SetSlotTargets(GetSession(), std::move(slots), destination_index_);
    const TimePoint deadline = operator_.host.GetTime() + 3s;
    while (event_counts_[branch] < expected_count && operator_.host.GetTime() < deadline)
      co_await branch_counted_.Wait(deadline);
  }

  Task<> TakeBackup() {
    backup_.emplace();
    const bool has_all_sets = random_.DrawChance(0.35);
    const size_t only_index =
        random_.DrawChance(0.6) ? destination_index_ : random_.DrawBelow(kRecoverySetCount);
    for (size_t set_index = 0; set_index < kRecoverySetCount; ++set_index) {
      if (!has_all_sets && set_index != only_index) continue;
      backup_->set_indexes.push_back(set_index);
      for (SimulatedServer* server : GetMembers(set_index)) {
        server->Crash(CrashType::kProcess);
        backup_->images.push_back(server->disk.TakeSnapshot());
        server->Start();
      }
    }
    MENDFS_CHECK(co_await WaitForHeal(GetSession()));
  }

  static Task<> Adopt(SimulatedServer& server) {
    StoreOptions options = server.GetOptions().store;
    options.adopts_copy = true;
    const auto store = (co_await OpenStore(server.host, server.disk, options, {})).value();
    MENDFS_CHECK(AdoptReplica(server.host, *store, server.GetOptions()));
    co_await store->SealLog();
  }

  // Returns the members that have a store.
  Task<std::vector<SimulatedServer*>> RestoreSet(size_t set_index,
                                                 std::span<const SimulatedDisk::Image> images) {
    std::vector<SimulatedServer*> members = GetMembers(set_index);
    const size_t index = random_.DrawBelow(kReplicaCount);
    members[index]->disk.RestoreSnapshot(images[index], SimulatedDisk::RestoreMode::kFileCopy);
    const bool has_all_blobs = co_await HasAllBlobs(*members[index], slots_);
    for (SimulatedServer* server : members) server->disk.Wipe();
    if (random_.DrawChance(0.6) || !has_all_blobs) {
      CountBranch("operator adopts the backups of a set");
      for (size_t each = 0; each < kReplicaCount; ++each) {
        members[each]->disk.RestoreSnapshot(images[each], SimulatedDisk::RestoreMode::kFileCopy);
        co_await Adopt(*members[each]);
      }
      co_return members;
    }
    CountBranch("operator recovers a set from one member");
    // Without an adoption, it is a member that has been down since the backup.
    const bool is_copy = backup_->set_indexes.size() > 1 || random_.DrawChance(0.3);
    members[index]->disk.RestoreSnapshot(images[index], is_copy ? SimulatedDisk::RestoreMode::kFileCopy
                                                                : SimulatedDisk::RestoreMode::kBlockLevel);
    if (is_copy) co_await Adopt(*members[index]);
    MENDFS_CHECK(co_await members[index]->RecoverSet());
    members = {members[index]};
    co_return members;
  }

  // Leaves all servers stopped, and `files_` with the files that must survive.
  Task<> RollBack() {
    StartPhase("the rollback");
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    operator_.Restart(CrashType::kProcess);
    std::vector<std::vector<SimulatedServer*>> sets;
    sets.reserve(kRecoverySetCount);
    for (size_t set_index = 0; set_index < kRecoverySetCount; ++set_index)
      sets.push_back(GetMembers(set_index));
    for (size_t index = 0; index < backup_->set_indexes.size(); ++index) {
      const size_t set_index = backup_->set_indexes[index];
      sets[set_index] = co_await RestoreSet(
          set_index, std::span(backup_->images).subspan(index * kReplicaCount, kReplicaCount));
    }
    std::set<FileId> open_file_ids;
    for (const auto& [file_id, file] : files_) {
      if (file.handle) open_file_ids.insert(file_id);
    }
    const std::set<FileId> surviving_ids =
        co_await ListSurvivingFiles(simulation_, std::move(sets), slots_, std::move(open_file_ids));
    std::erase_if(files_, [&](const auto& file) { return !surviving_ids.contains(file.first); });
    event_counts_["files that must survive"] += files_.size();
    new_file_ids_.clear();
  }

  // The spare is the last server. Its slot map may reach one set long before the others.
  Task<> StartServers() {
    for (size_t index = 0; index < kRecoverySetCount * kReplicaCount; ++index)
      cluster_.servers[index].Start();
    SimulatedServer& spare = cluster_.servers.back();
    co_await Sleep(random_.DrawDuration(100ms, 30s));
    const size_t first_set_index = random_.DrawBelow(kRecoverySetCount);
    const auto set_others_frozen = [&](bool is_frozen) {
      for (size_t index = 0; index < kRecoverySetCount * kReplicaCount; ++index) {
        if (index / kReplicaCount != first_set_index) cluster_.servers[index].host.SetFrozen(is_frozen);
      }
    };
    set_others_frozen(random_.DrawChance(0.7));
    spare.Start();
    co_await Sleep(random_.DrawDuration(2s, 20s));
    set_others_frozen(false);
    // Each server visits the spare within this time.
    co_await Sleep(static_cast<int>(cluster_.servers.size()) * timing_.reachability_interval);
  }

  Task<bool> HasName(FileId file_id, Location location) {
    const Result<DirectoryEntry> entry = co_await LookUpEntry(GetSession(), {}, location);
    co_return entry && entry->file_id == file_id;
  }

  // As a job does that cleans up its temporary names before `repair`.
  Task<> RemoveRevivedNames() {
    for (const auto& [file_id, file] : files_) {
      if (file.handle || !co_await HasName(file_id, file.locations.back())) continue;
      for (const Location& location : std::span(file.locations).first(file.locations.size() - 1)) {
        if (!co_await HasName(file_id, location)) continue;
        CountBranch("revived name removed");
        std::ignore = co_await Unlink(GetSession(), {}, location);
      }
    }
  }

  Task<Result<>> Repair() {
    const auto trace_problem = [this](const std::string& path, std::string_view problem) {
      simulation_.Trace("REPAIR {}: {}", path, problem);
    };
    co_return co_await RepairTree(GetSession(), {.report_problem = trace_problem});
  }

  Task<Result<>> CheckFiles() {
    for (const auto& [file_id, file] : files_) {
      const Result<Buffer> bytes = co_await Read(GetSession(), file_id, 0, file.content.size() + 1);
      if (!bytes || bytes->GetView() != file.content) {
        co_return MakeError(EILSEQ, "{} file {:x} of slot {} had a copy after the rollback, and is lost: {}",
                            file.handle ? "open" : "named", file_id, GetSlot(MakeInodeKey(file_id)),
                            bytes ? "it has other bytes" : FormatError(bytes.error()));
      }
    }
    co_return {};
  }

  RunOptions options_;
  EventCounts event_counts_;
  Simulation simulation_;
  Random& random_ = simulation_.GetRandom();
  Timing timing_ = MakeRecoveryClusterOptions().timing;
  SimulatedCluster cluster_{simulation_, MakeRecoveryClusterOptions()};
  SimulatedClient& operator_ = cluster_.AddClient("operator", Role::kAdmin);
  SimulatedClient& holder_ = cluster_.AddClient("holder");
  Signal branch_counted_{operator_.host};
  std::string_view phase_;
  uint64_t name_count_ = 0;
  std::vector<FileId> directory_ids_;
  std::map<FileId, TrackedFile> files_;
  std::vector<FileId> new_file_ids_;  // Named, and published since the last rollback.
  std::set<Slot> slots_;
  size_t destination_index_ = 0;  // Of the latest moves.
  std::optional<Backup> backup_;
};

}  // namespace

RunReport RunRecoverySeed(uint64_t seed, const RunOptions& options) {
  return RecoveryRun(seed, options).Execute();
}

}  // namespace mendfs
