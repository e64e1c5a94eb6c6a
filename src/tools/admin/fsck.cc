#include "tools/admin/fsck.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/task_group.h"
#include "client/health/pending_repair.h"
#include "cluster/layout.h"
#include "protocol/value_rules.h"
#include "tools/admin/fsck_cursor.h"
#include "tools/admin/fsck_findings.h"
#include "tools/admin/fsck_gates.h"
#include "tools/admin/fsck_lost_data.h"
#include "tools/admin/fsck_namespace.h"
#include "tools/admin/fsck_usage.h"
#include "tools/admin/referenced_blobs.h"
#include "tools/admin/server_statuses.h"
#include "tools/admin/slot_coverage.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentSets = 16;
// A rename can hide a file from one pass and change its inode only later, by the third pass at the latest.
constexpr int kMinPassCountForProblem = 3;
// Each replica gets a turn to settle a change, and a settled receipt may leave work on another key.
constexpr int kSettleDelayCount = 6;
// A healer sends several digests before it rewrites a version that only its replica holds.
constexpr int kDigestIntervalCount = 8;
constexpr Duration kMaxAbsence = 30min;

using SetContent = std::array<ReplicaContent, kReplicaCount>;

bool AwaitsAnyRepair(ClusterClient& cluster) {
  for (const size_t index : cluster.map.ListRemainingSetIndexes()) {
    if (AwaitsRepair(cluster.GetSet(index).GetMembership())) return true;
  }
  return false;
}

// One scan of the whole cluster.
class Pass {
 public:
  Pass(Session& session, const ClusterReports& reports, FsckFindings& findings, const LinkBalance* suspects)
      : session_(session),
        reports_(reports),
        findings_(findings),
        namespace_(suspects, AwaitsAnyRepair(session.cluster)) {}

  Task<Result<LinkBalance>> Run() {
    while (true) {
      const std::vector<size_t> set_indexes = co_await coverage_.StartRound();
      if (set_indexes.empty()) break;
      // An open file may still be reported to the set that its slot has left.
      if (coverage_.IsFirstRound() && session_.cluster.map.layout_version > 0)
        CO_RETURN_IF_ERROR(co_await VisitSets(set_indexes, &Pass::CollectOpenFiles));
      CO_RETURN_IF_ERROR(co_await VisitSets(set_indexes, &Pass::ScanSet));
    }
    namespace_.ReportProblems(findings_);
    gates_.ReportProblems(findings_);
    CO_RETURN_IF_ERROR(co_await usage_.ReportProblems(session_, findings_));
    co_return namespace_.TakeBalance();
  }

 private:
  using SetCursors = std::array<ReplicaCursor, kReplicaCount>;

  Task<Result<>> VisitSets(std::span<const size_t> set_indexes, Task<Result<>> (Pass::*visit)(size_t)) {
    // The next round finds the slots of a set that has been removed meanwhile.
    const auto visit_set = [&](size_t index) -> Task<Result<>> {
      Result<> result = co_await (this->*visit)(index);
      co_return session_.cluster.map.IsSetRemoved(index) ? Result<>() : std::move(result);
    };
    TaskGroup sets(session_.scheduler);
    for (const size_t index : set_indexes) {
      co_await sets.WaitUntilBelow(kMaxConcurrentSets);
      sets.Spawn(visit_set(index));
    }
    co_return co_await sets.Join();
  }

  SetCursors MakeCursors(size_t set_index) {
    ReplicaSet& set = session_.cluster.GetSet(set_index);
    // A server that voted at the start may reboot, or be replaced, during the hours of a scan.
    const auto make_cursor = [&](size_t index) {
      const size_t member_index = set_index * kReplicaCount + index;
      const bool was_voting = member_index < reports_.members.size() &&
                              reports_.members[member_index].status &&
                              reports_.members[member_index].status->state == ReplicaState::kVoting;
      return ReplicaCursor(set, index, was_voting ? kMaxAbsence : set.GetTiming().quorum_timeout);
    };
    return {make_cursor(0), make_cursor(1), make_cursor(2)};
  }

  Task<Result<>> CollectOpenFiles(size_t set_index) {
    SetCursors cursors = MakeCursors(set_index);
    for (ReplicaCursor& cursor : cursors)
      CO_RETURN_IF_ERROR(co_await cursor.CollectOpenFiles(open_file_ids_));
    co_return {};
  }

  static Task<Result<std::optional<Key>>> PeekLowestKey(SetCursors& cursors) {
    std::optional<Key> lowest_key;
    for (ReplicaCursor& cursor : cursors) {
      CO_ASSIGN_OR_RETURN(std::optional<Key> key, co_await cursor.PeekKey());
      if (key && (!lowest_key || *key < *lowest_key)) lowest_key = std::move(key);
    }
    co_return lowest_key;
  }

  Task<Result<>> ScanSet(size_t set_index) {
    CO_RETURN_IF_ERROR(co_await CollectOpenFiles(set_index));
    SetCursors cursors = MakeCursors(set_index);
    size_t verified_page_count = 0;
    for (std::optional<Key> begin = coverage_.Advance(set_index, Key()); begin;) {
      for (ReplicaCursor& cursor : cursors) cursor.SkipTo(*begin);
      CO_ASSIGN_OR_RETURN(const std::optional<Key> key, co_await PeekLowestKey(cursors));
      SetContent content;
      size_t page_count = 0;
      for (size_t index = 0; index < kReplicaCount; ++index) {
        if (key) {
          CO_ASSIGN_OR_RETURN(content[index], co_await cursors[index].TakeContent(*key));
        }
        page_count += cursors[index].GetPageCount();
      }
      if (std::exchange(verified_page_count, page_count) != page_count)
        CO_RETURN_IF_ERROR(co_await coverage_.VerifyPage(set_index));
      if (key) co_await VisitKey(set_index, *key, content);
      begin = coverage_.Advance(set_index, key);
    }
    co_return {};
  }

  Task<> VisitKey(size_t set_index, const Key& key, const SetContent& content) {
    ClusterClient& cluster = session_.cluster;
    const bool is_gate = IsValidKey(key) && GetKind(key) == KeyKind::kSlotGate;
    if (is_gate && coverage_.IsFirstRound()) gates_.AddGate(set_index, key, FindNewestRecord(content));
    if (IsValidKey(key) && !is_gate ? coverage_.ClaimKey(set_index, key) : coverage_.IsFirstRound()) {
      co_await CheckKey(key, cluster.GetSet(set_index).GetMembership(), content);
    } else if (coverage_.IsFirstRound() && cluster.GetSlotMap().GetLocation(GetSlot(key)).move_id == 0 &&
               cluster.map.GetLayout().GetTargetSet(cluster.map, GetSlot(key)) != set_index) {
      ++findings_.report.misplaced_record_count;
    }
  }

  static const Record& FindNewestRecord(const SetContent& content) {
    const auto get_version = [](const ReplicaContent& replica) { return replica.record.version; };
    return std::ranges::max_element(content, {}, get_version)->record;
  }

  Task<> CheckKey(const Key& key, const Membership& membership, const SetContent& content) {
    const Record& newest = FindNewestRecord(content);
    bool is_reported = false;
    const auto report = [&](std::string description) {
      is_reported |= findings_.Add(key, HashVersion(newest.version), std::move(description));
    };
    Result<Value> value = newest.version.HasRecord() ? DecodeValidValue(key, newest.value) : Value{};
    if (!value) {
      report(value.error().message);
      value = DecodeValue(key, newest.value);
    }
    if (!value) co_return;
    namespace_.AddRecord(key, newest.version, *value);
    usage_.AddRecord(session_.cluster.GetSetIndexOfKey(key), key, newest.version, *value);
    CountValue(newest.version, *value);
    if (const char* leftover = FindLeftover(key, *value))
      report(fmt::format("{} was never cleaned up", leftover));
    const Result<std::set<BlobId>> referenced_ids = co_await ListReferencedBlobs(key, *value);
    if (!referenced_ids) report("a page of the extent map is unreadable");
    if (referenced_ids) findings_.report.blob_count += referenced_ids->size();
    const Inode* inode = value->FindInode();
    const bool has_lost_data =
        inode != nullptr && co_await CheckForLostData(key, *inode, content, referenced_ids);
    const auto has_record = [](const ReplicaContent& replica) { return replica.record.version.HasRecord(); };
    // The other two may have deleted the record and dropped its tombstone.
    if (!value->IsTombstone() && std::ranges::count_if(content, has_record) == 1) {
      const auto index = static_cast<size_t>(std::ranges::find_if(content, has_record) - content.begin());
      report(fmt::format("server {} holds a record that no other server has",
                         membership.members[index].server_index));
    } else {
      for (size_t index = 0; index < kReplicaCount; ++index) {
        if (const char* difference = FindDifference(content[index], newest, *value, referenced_ids))
          report(fmt::format("server {} {}", membership.members[index].server_index, difference));
      }
    }
    if (has_lost_data && !is_reported) findings_.AddConfirmed(key, "no server has all of the file's data");
  }

  // The record's version changes with each append and each round of a move, so a loss is confirmed by its
  // blob. Returns true if there is one.
  Task<bool> CheckForLostData(const Key& key, const Inode& inode, const SetContent& content,
                              const Result<std::set<BlobId>>& referenced_ids) {
    const auto get_blob_size = [&](const BlobId& id) {
      uint32_t size = 0;
      for (const ReplicaContent& replica : content) size = std::max(size, replica.GetBlobSize(id));
      const bool is_lost =
          size < id.size && findings_.Confirm(key, HashBytes(Encode(id.GetIdentity())) + size, "lost data");
      return is_lost ? size : id.size;
    };
    const auto has_blob = [&](const BlobId& id) { return get_blob_size(id) >= id.size; };
    if (referenced_ids && std::ranges::all_of(*referenced_ids, has_blob)) co_return false;
    std::vector<ByteRange> ranges = co_await ListLostRanges(session_, key, inode, get_blob_size);
    if (ranges.empty()) co_return false;
    findings_.report.damaged_files.push_back({GetFileId(key), std::move(ranges)});
    co_return true;
  }

  void CountValue(const Version& version, const Value& value) {
    FsckReport& report = findings_.report;
    if (version.HasRecord() && value.IsTombstone()) {
      ++report.tombstone_count;
    } else if (value.IsOrphan()) {
      ++report.orphan_count;
    } else if (const Inode* inode = value.FindInode()) {
      ++(S_ISDIR(inode->mode) ? report.directory_count : report.file_count);
    }
  }

  const char* FindLeftover(const Key& key, const Value& value) {
    if (value.intent) return "an intent";
    if (value.GetEntry().creation) return "an unfinished creation";
    if (!value.GetEntry().receipts.empty()) return "a receipt";
    if (!value.IsOrphan() || open_file_ids_.contains(GetFileId(key)) || open_file_ids_.contains(kAnyFileId))
      return nullptr;
    if (AwaitsAnyRepair(session_.cluster)) return nullptr;  // See IsKeptForRepair.
    const Clock change_clock = value.authors.empty() ? 0 : value.authors.back().clock;
    const bool is_overdue =
        session_.cluster.clock.GetAge(change_clock) > 2 * session_.cluster.timing.orphan_lifetime;
    return is_overdue ? "an inode without links" : nullptr;
  }

  static const char* FindDifference(const ReplicaContent& replica, const Record& newest, const Value& value,
                                    const Result<std::set<BlobId>>& referenced_ids) {
    // Replicas drop a tombstone independently.
    if (replica.record.version.HasRecord() || !value.IsTombstone()) {
      if (replica.record.version != newest.version) return "lacks the newest version";
      if (!AreEqualValues(replica.record.value, newest.value))
        return "has another value under the same version";
    }
    if (!referenced_ids) return nullptr;
    // A blob is longer than its id after an append that was never chosen.
    const auto has_blob = [&](const BlobId& id) { return replica.GetBlobSize(id) >= id.size; };
    if (!std::ranges::all_of(*referenced_ids, has_blob)) return "lacks a blob";
    return replica.blob_ids.size() > referenced_ids->size() ? "holds a blob that nothing references"
                                                            : nullptr;
  }

  Task<Result<std::set<BlobId>>> ListReferencedBlobs(const Key& key, const Value& value) {
    std::set<BlobId> ids;
    if (const Inode* inode = value.FindInode())
      CO_RETURN_IF_ERROR(co_await CollectReferencedBlobs(session_, key, inode->extent_map, ids));
    co_return ids;
  }

  Session& session_;
  const ClusterReports& reports_;
  FsckFindings& findings_;
  std::set<FileId> open_file_ids_;
  NamespaceChecker namespace_;
  SlotCoverage coverage_{session_.cluster};
  GateChecker gates_{session_.cluster.map};
  UsageChecker usage_;
};

}  // namespace

Task<Result<FsckReport>> RunFsck(Session& session) {
  const Timing& timing = session.cluster.timing;
  const ClusterReports reports =
      co_await GetClusterReports(session);  // The configuration may name replaced servers.
  FsckFindings findings;
  // A lasting problem of a file's links is in every pass, so the later ones need only the suspects of this
  // one.
  CO_ASSIGN_OR_RETURN(const LinkBalance suspects, co_await Pass(session, reports, findings, nullptr).Run());
  if (suspects.IsBalanced() && findings.report.problem_count == 0) co_return findings.FinishPass();
  findings = {};
  TimePoint confirmation_time = kNoDeadline;
  Duration pause = timing.digest_interval;
  for (int pass_count = 1;; ++pass_count) {
    const bool is_last =
        pass_count >= kMinPassCountForProblem && session.scheduler.GetTime() >= confirmation_time;
    CO_RETURN_IF_ERROR(co_await Pass(session, reports, findings, &suspects).Run());
    FsckReport report = findings.FinishPass();
    if (report.problem_count == 0 || is_last) {
      CO_RETURN_IF_ERROR(co_await FindPaths(session, report.damaged_files));
      co_return report;
    }
    if (pass_count == 1) {
      confirmation_time = session.scheduler.GetTime() + timing.orphan_lifetime +
                          kSettleDelayCount * timing.server_settle_delay +
                          kDigestIntervalCount * timing.digest_interval;
    }
    co_await session.scheduler.Sleep(pause);
    pause = std::min(2 * pause, timing.server_settle_delay);
  }
}

}  // namespace mendfs
