#include "tools/admin/repair_tree.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <map>

#include "base/codec.h"
#include "base/task_group.h"
#include "client/health/pending_repair.h"
#include "client/transaction/entries.h"
#include "client/transaction/entry_update.h"
#include "register/membership_proposer.h"
#include "rpc/retry.h"
#include "tools/admin/repair_keys.h"
#include "tools/admin/repair_summaries.h"
#include "tools/admin/repair_unnamed.h"
#include "tools/admin/server_statuses.h"
#include "tools/admin/tree_repairs.h"
#include "tools/admin/walk_coverage.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentChecks = 256;
constexpr int kMaxPassCount = 5;

class TreeWalk {
 public:
  TreeWalk(Session& session, const TreeRepairOptions& options, WalkCoverage& coverage)
      : session_(session),
        options_(options),
        coverage_(coverage),
        repairs_(session, options),
        summaries_(session, options) {}

  // Only a hash of each file's link is kept. A second walk finds the names of the hashes that repeat.
  Task<Result<>> Run() {
    CO_RETURN_IF_ERROR(co_await Walk());
    if (!repeated_hashes_.empty()) {
      is_second_walk_ = true;
      kept_names_.clear();
      CO_RETURN_IF_ERROR(co_await Walk());
      CO_RETURN_IF_ERROR(co_await RepairKeptLinks());
    }
    co_return co_await summaries_.RepairDifferences();
  }

 private:
  Task<Result<>> Walk() {
    directories_ = {{.link = {kRootId, {}, S_IFDIR}}};
    while (!directories_.empty()) {
      const ListedFile directory = std::move(directories_.back());
      directories_.pop_back();
      if (!is_second_walk_) {
        CO_RETURN_IF_ERROR(co_await repairs_.RestoreGuards(directory));
        CO_RETURN_IF_ERROR(co_await repairs_.RestoreParent(directory));
        CO_RETURN_IF_ERROR(co_await summaries_.CheckDirectory(directory));
        coverage_.AddVisitedName(directory.entry_key, directory.link);
      }
      for (DirectoryCursor cursor{.lists_registry = true};;) {
        CO_ASSIGN_OR_RETURN(const auto entries,
                            co_await ReadDirectory(session_, directory.link.file_id, cursor));
        if (entries.empty()) break;
        CO_RETURN_IF_ERROR(co_await VisitPage(directory, entries));
      }
    }
    co_return {};
  }

  // A concurrent unlink of a duplicate name removes the link that the kept name shares from the inode.
  Task<Result<>> RepairKeptLinks() {
    if (options_.is_dry_run) co_return {};
    for (const auto& [hash, file] : kept_names_) {
      if (!file.link.IsDirectory()) CO_RETURN_IF_ERROR(co_await repairs_.RepairLink(file));
    }
    co_return {};
  }

  Task<Result<>> VisitPage(const ListedFile& directory, const std::vector<DirectoryEntry>& entries) {
    std::vector<std::optional<ListedFile>> files(entries.size());
    const auto check_entry = [&](size_t index) -> Task<Result<>> {
      const Key key = MakeEntryKey(directory.link.file_id, entries[index].name);
      CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session_, key, {}));
      if (!link) co_return {};
      const ListedFile& file = files[index].emplace(directory.path + "/" + entries[index].name, key, *link);
      co_return is_second_walk_ ? Result<>() : co_await repairs_.RepairLink(file);
    };
    TaskGroup checks(session_.scheduler);
    for (size_t index = 0; index < entries.size(); ++index) {
      co_await checks.WaitUntilBelow(kMaxConcurrentChecks);
      checks.Spawn(check_entry(index));
    }
    CO_RETURN_IF_ERROR(co_await checks.Join());
    for (const std::optional<ListedFile>& file : files) {
      if (file) CO_RETURN_IF_ERROR(co_await RegisterName(*file));
    }
    co_return {};
  }

  Task<Result<>> RegisterName(const ListedFile& file) {
    const bool is_directory = file.link.IsDirectory();
    // A directory's link gets a new id at each rename.
    const uint64_t hash = HashBytes(Encode(is_directory ? Link{file.link.file_id} : file.link));
    if (!is_directory && !is_second_walk_ && !link_hashes_.insert(hash).second) repeated_hashes_.insert(hash);
    if (!is_directory && !(is_second_walk_ && repeated_hashes_.contains(hash))) co_return {};
    const auto [kept, is_first] = kept_names_.try_emplace(hash, file);
    if (is_first && is_directory) directories_.push_back(file);
    if (is_first || (is_directory && is_second_walk_)) co_return {};
    co_return co_await repairs_.RemoveDuplicateName(kept->second, file);
  }

  Session& session_;
  const TreeRepairOptions& options_;
  WalkCoverage& coverage_;
  TreeRepairs repairs_;
  SummaryRepairs summaries_;
  bool is_second_walk_ = false;
  std::vector<ListedFile> directories_;  // Still to be listed.
  absl::flat_hash_set<uint64_t> link_hashes_;
  absl::flat_hash_set<uint64_t> repeated_hashes_;
  std::map<uint64_t, ListedFile> kept_names_;  // Of directories, and of repeated links.
};

// An adopted member proposes its mark only after it has begun to vote, which must not follow MarkRepaired.
// Also finds the current members, because the configuration may name replaced servers.
Task<Result<>> WaitForRepairMarks(Session& session) {
  const auto has_pending_mark = [](const ServerReport& member) {
    return member.status && member.status->state == ReplicaState::kVoting && member.status->needs_repair_mark;
  };
  const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.operation_timeout;
  while (true) {
    const ClusterReports reports = co_await GetClusterReports(session);
    const auto member = std::ranges::find_if(reports.members, has_pending_mark);
    if (member == reports.members.end()) co_return {};
    if (session.scheduler.GetTime() > deadline) {
      co_return MakeError(EAGAIN,
                          "server {} has not yet told its set that it needs a repair; see `mendfs status`",
                          member->server_index);
    }
    co_await session.scheduler.Sleep(session.cluster.timing.digest_interval);
  }
}

Task<Result<>> RunRepairPass(Session& session, const TreeRepairOptions& options, WalkCoverage& coverage) {
  // A directory that gets a name may need repairs, which may leave further files without one.
  for (bool has_new_names = true; has_new_names;) {
    CO_RETURN_IF_ERROR(co_await TreeWalk(session, options, coverage).Run());
    CO_ASSIGN_OR_RETURN(has_new_names, co_await RepairUnnamedFiles(session, options));
  }
  if (options.flush_reports && !co_await options.flush_reports())
    co_return MakeError(EIO, "cannot write the list of problems, so some are not repaired");
  co_return {};
}

Task<Result<>> MarkRepaired(ReplicaSet& set) {
  for (Retry retry(set.GetCluster()); AwaitsRepair(set.GetMembership());) {
    const Membership current = set.GetMembership();
    const Result<Membership> chosen =
        co_await ProposeMembership(set, current, MakeRepairedMembership(current));
    if (chosen) set.MergeMembership(*chosen);
    if (!chosen && !co_await retry.BackOff()) co_return tl::unexpected(chosen.error());
  }
  co_return {};
}

}  // namespace

Task<bool> ReportProblem(const TreeRepairOptions& options, std::string path, std::string problem) {
  options.report_problem(path, problem);
  if (options.is_dry_run) co_return false;
  co_return !options.flush_reports || co_await options.flush_reports();
}

Task<Result<>> RepairTree(Session& session, const TreeRepairOptions& options) {
  CO_RETURN_IF_ERROR(co_await WaitForRepairMarks(session));
  CO_RETURN_IF_ERROR(co_await RepairKeys(session, options));
  // A set that is recovered from here on needs another run.
  std::vector<size_t> recovered_indexes;
  for (const size_t index : session.cluster.map.ListRemainingSetIndexes()) {
    if (AwaitsRepair(session.cluster.GetSet(index).GetMembership())) recovered_indexes.push_back(index);
  }
  WalkCoverage coverage(session);
  for (int pass_count = 1;; ++pass_count) {
    CO_RETURN_IF_ERROR(co_await RunRepairPass(session, options, coverage));
    if (options.is_dry_run || recovered_indexes.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(const std::vector<FileId> directory_ids,
                        co_await coverage.ListUnverifiedDirectories());
    if (directory_ids.empty()) break;
    if (pass_count == kMaxPassCount) {
      co_return MakeError(EBUSY,
                          "directory inode {} was renamed or changed during each of {} passes; stop those "
                          "clients, and run the command again",
                          fmt::join(directory_ids, ", "), kMaxPassCount);
    }
    co_await session.scheduler.Sleep(session.cluster.timing.server_settle_delay);
  }
  for (const size_t index : recovered_indexes)
    CO_RETURN_IF_ERROR(co_await MarkRepaired(session.cluster.GetSet(index)));
  co_return {};
}

}  // namespace mendfs
