#include "client/entries.h"

#include "base/test_hooks.h"
#include "client/directory_summary.h"
#include "client/materialize.h"
#include "client/permissions.h"
#include "client/settle.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Bounds the value of a hot name.
constexpr size_t kMaxReceiptCount = 64;

Result<> CheckName(std::string_view name) {
  if (name.empty()) return MakeError(ENOENT, "the name is empty");
  if (name.size() > kMaxNameBytes) {
    return MakeError(ENAMETOOLONG, "the name has {} bytes, and the limit is {}", name.size(), kMaxNameBytes);
  }
  if (name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return MakeError(EINVAL, "the name {:?} contains a slash or a null byte", name);
  }
  return {};
}

}  // namespace

Task<Result<SnapshotPointer>> FollowIntents(Session& session, const Key& key, SnapshotPointer snapshot) {
  Retry retry(session.cluster);
  while (const std::optional<Intent> intent = snapshot->value.intent) {
    if (session.recent_names.IsPrediction(key, *intent)) break;
    CountBranch("reader met an intent");
    CO_ASSIGN_OR_RETURN(const SnapshotPointer commit, co_await session.reader.Read(intent->commit_key));
    if (commit->value.GetEntry().FindReceipt(intent->id) != nullptr) co_return nullptr;
    if (!IsEnabled(SafetyRule::kReaderRereadsSource)) break;
    // The receipt is missing before the commit, and again after the intent is settled.
    CO_ASSIGN_OR_RETURN(snapshot, co_await session.reader.Read(key));
    if (snapshot->value.intent && snapshot->value.intent->id == intent->id) break;
    if (!co_await retry.BackOff())
      co_return MakeError(EBUSY, "{} changed faster than it could be read", FormatKey(key));
  }
  co_return snapshot;
}

Task<Result<InodePointer>> OpenParent(Session& session, const Credentials& credentials,
                                      const Location& location) {
  Result<InodePointer> directory = co_await ReadInode(session, location.directory_id);
  if (HasErrorCode(directory, ESTALE)) co_return MakeError(ENOENT, "the directory has been removed");
  if (!directory) co_return directory;
  if (!S_ISDIR((*directory)->mode)) co_return MakeError(ENOTDIR);
  CO_RETURN_IF_ERROR(CheckPermission(credentials, **directory, X_OK));
  CO_RETURN_IF_ERROR(CheckName(location.name));
  co_return directory;
}

Task<Result<std::optional<Link>>> ResolveEntry(Session& session, const Key& key, ReadOptions options,
                                               SnapshotPointer snapshot) {
  if (snapshot == nullptr) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await session.reader.Read(key, options));
  }
  if (snapshot->value.intent && IsEnabled(SafetyRule::kReaderFollowsIntent)) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await FollowIntents(session, key, snapshot));
    if (snapshot == nullptr) co_return std::nullopt;
  }
  const Entry& entry = snapshot->value.GetEntry();
  if (entry.creation && entry.link)
    CO_RETURN_IF_ERROR(co_await Materialize(session, key, entry.link->file_id, *entry.creation));
  co_return entry.link;
}

Task<Result<>> UpdateEntry(Session& session, const Key& key, std::optional<OperationId> own_id,
                           absl::FunctionRef<Result<>(Proposal&, const Entry&)> mutator) {
  FileId materialized_file_id = 0;
  const auto needs_materialization = [&](const Entry& entry) {
    return entry.creation && entry.link && entry.link->file_id != materialized_file_id &&
           !IsKnownMaterialized(session, entry.link->file_id);
  };
  co_return co_await RetryWhile(session.cluster, EAGAIN, [&]() -> Task<Result<>> {
    Value blocking_value;
    FileId created_file_id = 0;
    WallTime change_time = 0;
    const Result<> result = co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      const Entry& entry = proposal.GetValue().GetEntry();
      created_file_id = entry.creation && entry.link ? entry.link->file_id : 0;
      const std::optional<Intent>& intent = proposal.GetValue().intent;
      if ((!intent || session.recent_names.WithdrawPrediction(key, *intent)) &&
          !needs_materialization(entry) && entry.receipts.size() < kMaxReceiptCount) {
        RETURN_IF_ERROR(mutator(proposal, entry));
        change_time = proposal.GetValue().GetEntry().change_time;
        return {};
      }
      blocking_value = proposal.GetValue();
      return MakeError(EAGAIN);
    });
    if (result) {
      session.local_creations.erase(created_file_id);
      RecordEntryChange(session, GetFileId(key), change_time);
    }
    if (!HasErrorCode(result, EAGAIN)) co_return result;
    if (const Entry& entry = blocking_value.GetEntry(); entry.creation && needs_materialization(entry)) {
      CO_RETURN_IF_ERROR(co_await Materialize(session, key, created_file_id, *entry.creation));
      materialized_file_id = created_file_id;
    } else if (blocking_value.intent && !session.recent_names.IsPrediction(key, *blocking_value.intent)) {
      CO_RETURN_IF_ERROR(co_await ResolveIntent(session, key, *blocking_value.intent, own_id));
    } else {
      CO_RETURN_IF_ERROR(co_await SettleValue(session, key, blocking_value));
    }
    co_return result;
  });
}

Entry& ModifyEntry(Session& session, Proposal& proposal) {
  auto& entry = proposal.Modify().GetOrCreate<Entry>();
  entry.creation.reset();
  proposal.Modify().intent.reset();
  entry.change_time = session.scheduler.GetWallTime();
  return entry;
}

}  // namespace mendfs
