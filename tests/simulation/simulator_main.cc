// Runs a range of seeds on several threads and reports those that fail.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "simulation/lock_workload.h"
#include "simulation/recovery_run.h"
#include "simulation/run.h"

namespace mendfs {
namespace {

using enum SafetyRule;

const std::map<std::string, SafetyRule> kRulesByName = {
    {"FinalizationHasTwoPhases", kFinalizationHasTwoPhases},
    {"AcknowledgeAfterSync", kAcknowledgeAfterSync},
    {"CeilingAfterRestart", kCeilingAfterRestart},
    {"FloorAfterEviction", kFloorAfterEviction},
    {"ContinueFromHigherVersion", kContinueFromHigherVersion},
    {"ReadNeedsAgreement", kReadNeedsAgreement},
    {"VerifyIdentity", kVerifyIdentity},
    {"VerifyMessageChecksum", kVerifyMessageChecksum},
    {"VerifyBlobChecksums", kVerifyBlobChecksums},
    {"RetryChecksAuthors", kRetryChecksAuthors},
    {"RepairCarriesBlobs", kRepairCarriesBlobs},
    {"LearnNeedsChosen", kLearnNeedsChosen},
    {"DropNeedsAllReplicas", kDropNeedsAllReplicas},
    {"FreeNeedsChosen", kFreeNeedsChosen},
    {"CommitChecksFence", kCommitChecksFence},
    {"ReaderFollowsIntent", kReaderFollowsIntent},
    {"ReaderRereadsSource", kReaderRereadsSource},
    {"RestartMarksDeferredKeys", kRestartMarksDeferredKeys},
    {"GuardRefusesAccepts", kGuardRefusesAccepts},
    {"MoveChecksAncestors", kMoveChecksAncestors},
    {"AcceptWaitsForLeases", kAcceptWaitsForLeases},
    {"RenewalChecksVersion", kRenewalChecksVersion},
    {"CacheChecksVersion", kCacheChecksVersion},
    {"RepackChecksVersion", kRepackChecksVersion},
    {"AppendNeedsPrefix", kAppendNeedsPrefix},
    {"FailureClosesBlob", kFailureClosesBlob},
    {"AuditComparesSizes", kAuditComparesSizes},
    {"MergeKeepsGrowingEdit", kMergeKeepsGrowingEdit},
    {"LearnerCopiesBothPeers", kLearnerCopiesBothPeers},
    {"RecallWaitsForKernel", kRecallWaitsForKernel},
    {"AcceptWaitsForPageLeases", kAcceptWaitsForPageLeases},
    {"RecallWaitsForPages", kRecallWaitsForPages},
    {"PageReadChecksRecall", kPageReadChecksRecall},
    {"TimersStopWithoutQuorum", kTimersStopWithoutQuorum},
    {"AcceptChecksValue", kAcceptChecksValue},
    {"LostKeysAreRestored", kLostKeysAreRestored},
    {"RevertNeedsTwoRefusals", kRevertNeedsTwoRefusals},
    {"OldRecordsCheckHorizon", kOldRecordsCheckHorizon},
    {"LoggedTombstonesAreHeld", kLoggedTombstonesAreHeld},
    {"RangeChecksumsAreCompared", kRangeChecksumsAreCompared},
    {"ProgressFollowsIngestion", kProgressFollowsIngestion},
    {"RebuiltFilesAreAudited", kRebuiltFilesAreAudited},
    {"AuthorsOutlastOutages", kAuthorsOutlastOutages},
    {"SummaryIsRepublished", kSummaryIsRepublished},
    {"OvertakenChangeIsRestamped", kOvertakenChangeIsRestamped},
    {"StreamedGarbageIsFreed", kStreamedGarbageIsFreed},
    {"GateRefusesAccepts", kGateRefusesAccepts},
    {"GateRefusesReads", kGateRefusesReads},
    {"TwoWitnesses", kTwoWitnesses},
    {"WitnessIsSealed", kWitnessIsSealed},
    {"ImageTakesHigherVersion", kImageTakesHigherVersion},
    {"WitnessFollowsChosenSeal", kWitnessFollowsChosenSeal},
    {"WitnessHasNoLease", kWitnessHasNoLease},
    {"WitnessHasTracker", kWitnessHasTracker},
    {"TrackerKeepsTombstones", kTrackerKeepsTombstones},
    {"AbortDiscardsWitnesses", kAbortDiscardsWitnesses},
    {"CommitComparesSeal", kCommitComparesSeal},
    {"ReopenFollowsChosenAbort", kReopenFollowsChosenAbort},
    {"OpenFollowsChosenCommit", kOpenFollowsChosenCommit},
    {"LearnerCopiesGate", kLearnerCopiesGate},
    {"CommitFollowsImports", kCommitFollowsImports},
    {"MoveIdIncreases", kMoveIdIncreases},
    {"SealChecksMoveId", kSealChecksMoveId},
    {"ImportChecksMoveId", kImportChecksMoveId},
    {"ScanCoversThreeReplicas", kScanCoversThreeReplicas},
    {"BlobsFollowLastImport", kBlobsFollowLastImport},
    {"GateCarriesHorizon", kGateCarriesHorizon},
    {"CollectorNeedsOwnedGate", kCollectorNeedsOwnedGate},
    {"CollectorIgnoresRedirect", kCollectorIgnoresRedirect},
    {"OrphansHaveGracePeriod", kOrphansHaveGracePeriod},
    {"GateIsCheckedAfterWait", kGateIsCheckedAfterWait},
    {"RecoveredSetChecksGates", kRecoveredSetChecksGates},
    {"UnlinksFollowSlot", kUnlinksFollowSlot},
    {"ShardChangesFollowSlot", kShardChangesFollowSlot},
    {"RedirectKeepsAttempt", kRedirectKeepsAttempt},
    {"ReportFollowsSlot", kReportFollowsSlot},
    {"SlotReleaseNeedsBarriers", kSlotReleaseNeedsBarriers},
    {"ErasureIsRecorded", kErasureIsRecorded},
    {"ReleaseReadsOwnerGate", kReleaseReadsOwnerGate},
    {"ReturnedSlotAwaitsRepair", kReturnedSlotAwaitsRepair},
    {"KeptFilesFollowSlot", kKeptFilesFollowSlot},
    {"LostReportsKeepOrphans", kLostReportsKeepOrphans},
    {"OpenRenewsOrphan", kOpenRenewsOrphan},
    {"EpochFollowsSlot", kEpochFollowsSlot},
    {"ImageRespectsGuards", kImageRespectsGuards},
};

const std::map<std::string, FaultLevel> kFaultLevelsByName = {{"none", FaultLevel::kNone},
                                                              {"masked", FaultLevel::kMasked},
                                                              {"unrestricted", FaultLevel::kUnrestricted}};

struct SearchOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned thread_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 10;
  bool prints_counts = false;
  bool runs_locks = false;
  bool runs_recoveries = false;
  std::string seed_file_path;
  RunOptions run;
};

// CLI::CheckedTransformer would print the value of each one-byte enumerator as a character.
template <typename Enum>
void AddEnumOption(CLI::App& app, const std::string& name, std::optional<Enum>& target,
                   const std::map<std::string, Enum>& values_by_name, const std::string& description) {
  const auto store_value = [&](const std::string& value_name) { target = values_by_name.at(value_name); };
  app.add_option_function<std::string>(name, store_value, description)->check(CLI::IsMember(values_by_name));
}

thread_local uint64_t running_seed = 0;

void ReportCrash(int signal_number) {
  std::array<char, 64> line{};
  const auto end = fmt::format_to_n(line.data(), line.size(), "seed {} crashed\n", running_seed);
  std::ignore = write(STDERR_FILENO, line.data(), end.size);
  std::ignore = std::signal(signal_number, SIG_DFL);
}

class SeedSearch {
 public:
  explicit SeedSearch(const SearchOptions& options) : options_(options) {
    std::ifstream file(options.seed_file_path);
    for (std::string line; std::getline(file, line);) {
      if (!line.empty() && line.front() != '#') listed_seeds_.push_back(std::stoull(line));
    }
  }

  // Returns whether all seeds have passed.
  bool Execute() {
    const auto start_time = std::chrono::steady_clock::now();
    std::vector<std::jthread> threads(options_.thread_count);
    for (std::jthread& thread : threads) thread = std::jthread([this] { RunSeeds(); });
    threads.clear();
    if (options_.prints_counts) {
      for (const auto& [name, count] : event_counts_) fmt::print("{:12} {}\n", count, name);
    }
    if (options_.run.moves_slots) {
      fmt::print("{} moves committed, {} seals aborted, {} imports cancelled\n",
                 event_counts_["move: committed"], event_counts_["move: aborted"],
                 event_counts_["move: cancelled"]);
    }
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print("{} seeds in {:.1f} s, {} failed\n", finished_count_, elapsed.count(), failure_count_.load());
    return failure_count_ == 0 && !LacksMoves();
  }

 private:
  // Such a search proves nothing about moves. A seed commits about five.
  bool LacksMoves() {
    constexpr uint64_t kMinSeedCount = 20;
    const bool lacks_moves = options_.run.moves_slots && finished_count_ >= kMinSeedCount &&
                             event_counts_["move: committed"] < finished_count_;
    if (lacks_moves) fmt::print("expected at least one committed move per seed on average\n");
    return lacks_moves;
  }

  void RunSeeds() {
    while (failure_count_ < options_.max_failure_count) {
      const uint64_t index = next_index_++;
      RunOptions run_options = options_.run;
      if (listed_seeds_.empty()) {
        if (index >= options_.seed_count) return;
        running_seed = options_.first_seed + index;
      } else {
        if (index >= listed_seeds_.size() * kFaultLevelsByName.size()) return;
        running_seed = listed_seeds_[index / kFaultLevelsByName.size()];
        run_options.fault_level = static_cast<FaultLevel>(index % kFaultLevelsByName.size());
      }
      const auto run_seed = [this](uint64_t seed, const RunOptions& options) {
        if (options_.runs_recoveries) return RunRecoverySeed(seed, options);
        return options_.runs_locks ? RunLockSeed(seed, options) : RunSeed(seed, options);
      };
      RunReport report = run_seed(running_seed, run_options);
      // A disabled rule counts as detected only by a proven violation in a seed that passes with the rule.
      if (!report.verdict && std::exchange(run_options.disabled_rule, std::nullopt) &&
          (HasErrorCode(report.verdict, E2BIG) || !run_seed(running_seed, run_options).verdict)) {
        report.verdict = {};
      }
      AddReport(report);
    }
  }

  void AddReport(const RunReport& report) {
    const std::scoped_lock lock(mutex_);
    ++finished_count_;
    for (const auto& [name, count] : report.event_counts) event_counts_[name] += count;
    if (options_.run.is_tracing) fmt::print("trace hash {:016x}\n", report.trace_hash);
    if (report.verdict) return;
    ++failure_count_;
    fmt::print("seed {} failed: {}\n", running_seed, report.verdict.error().message);
  }

  const SearchOptions& options_;
  std::vector<uint64_t> listed_seeds_;
  std::atomic<uint64_t> next_index_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::mutex mutex_;  // Guards the members below.
  uint64_t finished_count_ = 0;
  EventCounts event_counts_;
};

}  // namespace
}  // namespace mendfs

int main(int argument_count, char** arguments) {
  mendfs::SearchOptions options;
  CLI::App app("Runs mendfs on simulated clocks, networks and disks. A seed replays a run exactly.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  CLI::Option* count = app.add_option("--count", options.seed_count, "The number of seeds");
  app.add_option("--seeds-from", options.seed_file_path,
                 "Run the seeds that start the lines of this file, at each fault level")
      ->check(CLI::ExistingFile)
      ->excludes(count);
  app.add_option("--threads", options.thread_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many")->capture_default_str();
  app.add_flag("--trace", options.run.is_tracing, "Print every operation, message and fault")
      ->excludes(count);
  app.add_flag("--counts", options.prints_counts, "Print how often each branch, fault and outcome occurred");
  app.add_flag("--locks", options.runs_locks, "Run the file lock workload");
  app.add_flag("--recoveries", options.runs_recoveries,
               "Restore and recover sets while slots move, and repair them");
  app.add_flag("--upgrade", options.run.finalizes_upgrade, "Finalize an upgrade during each run");
  app.add_flag("--project", options.run.uses_project, "Make the root a project with a trash during each run");
  app.add_flag("--moves", options.run.moves_slots, "Add and drain sets, and move the slots that are in use");
  mendfs::AddEnumOption(app, "--faults", options.run.fault_level, mendfs::kFaultLevelsByName,
                        "Replace the fault level that the seed draws");
  mendfs::AddEnumOption(app, "--disable", options.run.disabled_rule, mendfs::kRulesByName,
                        "Disable a safety rule, which must fail some seed");
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_level(options.run.is_tracing ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_pattern("%19!l %v");
  std::ignore = std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::ignore = std::signal(SIGABRT, mendfs::ReportCrash);
  std::ignore = std::signal(SIGSEGV, mendfs::ReportCrash);
  return mendfs::SeedSearch(options).Execute() ? 0 : 1;
}
