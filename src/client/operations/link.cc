#include "client/operations/link.h"

#include "client/operations.h"
#include "client/projects/membership.h"
#include "client/projects/name_creators.h"
#include "client/transaction/settle.h"
#include "protocol/assigned_numbers.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Each change of an inode carries all of its link ids.
constexpr size_t kMaxUnpinnedTrashLinkCount = 128;

bool IsCoveredByPin(const Inode& inode, const LinkRequest& request) {
  const std::optional<TrashPin>& pin = inode.trash_pin;
  return pin && pin->trash_directory_id == GetFileId(request.entry_key) &&
         request.pinned_clock <= pin->end_clock && std::ranges::count(inode.trash_link_ids, pin->link_id) > 0;
}

// REQUIRES: the inode has no pending link.
Result<> CheckLinkCount(Session& session, const Inode& inode, const LinkRequest& request) {
  const bool has_pins = session.cluster.IsFeatureLevelUsable(kTrashPinsLevel);
  bool is_full = inode.link_ids.size() >= (has_pins ? kMaxLinkIdCount : kMaxLinkCount);
  if (request.removal == nullptr) {
    is_full |= inode.CountNames() >= kMaxLinkCount;
  } else if (!request.removal->is_pin) {
    is_full |= has_pins && inode.trash_link_ids.size() >= kMaxUnpinnedTrashLinkCount;
  } else if (IsCoveredByPin(inode, request)) {
    return MakeError(EALREADY);
  }
  return is_full ? MakeError(EMLINK, "a file has at most {} links", kMaxLinkCount) : Result<>();
}

Task<Result<Link>> AddPendingLink(Session& session, const LinkRequest& request) {
  Link link;
  std::optional<Intent> other_intent;
  const Result<> result =
      co_await UpdateInode(session, request.file_id, [&](Proposal& proposal, const Inode& inode) -> Result<> {
        other_intent = FindBlockingIntent(proposal.GetValue());
        if (other_intent) return MakeError(ECANCELED);
        if (S_ISDIR(inode.mode)) return MakeError(EPERM, "a directory cannot be hard-linked");
        const bool uses_trash = request.is_restore || request.removal != nullptr;
        if (uses_trash && inode.link_ids.empty()) return MakeError(ESTALE, "the file has no links");
        if (!uses_trash && inode.CountNames() == 0 && !request.is_first_link)
          return MakeError(ENOENT, "the file has no links");
        RETURN_IF_ERROR(CheckLinkCount(session, inode, request));
        if (request.refused_project_id != nullptr && inode.project_id != request.directory->project_id &&
            inode.CountNames() > 0) {
          *request.refused_project_id = inode.project_id;
          return MakeError(EXDEV);
        }
        RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kNewName));
        link = AnnounceLink(session, proposal, request);
        return {};
      });
  if (HasErrorCode(result, ECANCELED) && other_intent) {
    CO_RETURN_IF_ERROR(co_await ResolveIntent(session, MakeInodeKey(request.file_id), *other_intent,
                                              FencePolicy::kWaitForOwner));
  }
  CO_RETURN_IF_ERROR(MarkNotApplied(result));
  co_return link;
}

}  // namespace

Link AnnounceLink(Session& session, Proposal& proposal, const LinkRequest& request) {
  Inode& inode = ModifyInode(proposal);
  Link link{request.file_id, session.proposer.MakeOperationId(), inode.mode & S_IFMT};
  const FileId project_id = request.directory->project_id;
  const bool rejoins_project = request.is_restore && inode.project_id == 0 && inode.CountNames() > 0;
  if (request.removal != nullptr) {
    Removal removal = *request.removal;
    removal.is_last_name = inode.CountNames() == 1;
    link.removal = EncodeRemoval(removal);
    if (removal.is_pin) inode.trash_pin = {link.id, GetFileId(request.entry_key), removal.clock};
    inode.trash_link_ids.push_back(link.id);
    // The walk of a new project does not list its trash.
    if (inode.project_id == 0 || request.directory->project_clock > inode.project_clock)
      SetLabel(session, proposal, project_id);
  } else if (!rejoins_project && (project_id != 0 || inode.CountNames() == 0)) {
    SetLabel(session, proposal, project_id);
  }
  inode.link_ids.push_back(link.id);
  if (rejoins_project) SetLabelOfLink(session, proposal, link.id, project_id);
  inode.awaits_first_link = false;
  proposal.Modify().intent = Intent{link.id, request.entry_key};
  return link;
}

Task<Result<>> LinkFile(Session& session, const Credentials& credentials, const LinkRequest& request,
                        std::optional<Link> announced_link) {
  const auto turn =
      co_await session.commit_order.WaitForTurn(credentials, *request.directory, request.entry_key);
  const LabeledDirectory parent{GetFileId(request.entry_key), request.directory->project_id};
  std::optional<LabelReads> label_reads;
  if (request.removal == nullptr) label_reads = {request.read_time, parent, parent};
  bool is_retry = false;
  co_return co_await RetryWhile(session.cluster, ECANCELED, [&]() -> Task<Result<>> {
    session.proposer.StartPrepare(request.entry_key);
    std::optional<Link> link = std::exchange(announced_link, std::nullopt);
    if (!link) {
      CO_ASSIGN_OR_RETURN(link, co_await AddPendingLink(session, request));
    }
    RecordNameCreator(session, credentials, *request.directory, link->id);
    const auto protection =
        std::exchange(is_retry, true) ? ProtectIntent(session, {link->id, request.entry_key}) : nullptr;
    Receipt receipt{
        .id = link->id,
        .intent_keys = {MakeInodeKey(request.file_id)},
        .renamed_file_id = request.is_first_link || request.removal != nullptr ? 0 : request.file_id};
    co_return co_await CommitEntry(
        session, credentials,
        {.key = request.entry_key,
         .directory = request.directory,
         .link = link,
         .mode = request.mode,
         .receipt = std::move(receipt),
         .label_reads = label_reads,
         .read_time = label_reads ? std::optional(request.read_time) : std::nullopt});
  });
}

Task<Result<>> LinkWithinProject(Session& session, const Credentials& credentials, LinkRequest request) {
  FileId file_project_id = 0;
  request.refused_project_id = &file_project_id;
  const Result<> result = co_await LinkFile(session, credentials, request);
  if (!HasErrorCode(result, EXDEV)) co_return result;
  const LabeledDirectory parent{GetFileId(request.entry_key), request.directory->project_id};
  CO_RETURN_IF_ERROR(co_await CheckLinkWithinProject(session, request.file_id, file_project_id, parent));
  request.refused_project_id = nullptr;
  co_return co_await LinkFile(session, credentials, request);
}

Task<Result<Attributes>> CreateHardLink(Session& session, const Credentials& credentials, FileId file_id,
                                        const Location& location) {
  const TimePoint start_time = session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await OpenParent(session, credentials, location));
  if (IsDotName(location.name)) co_return MakeError(EEXIST);
  UpdateLimiter::Permit permit(session.update_limiter, MakeInodeKey(file_id));
  CO_RETURN_IF_ERROR(co_await permit.Acquire(kMaxConcurrentLinks));
  // Settles this session's earlier unlinks of the file, so that the link count is current.
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetAttributes(session, file_id));
  const LinkRequest request{.file_id = file_id,
                            .entry_key = MakeEntryKey(location.directory_id, location.name),
                            .directory = directory,
                            .read_time = start_time};
  CO_RETURN_IF_ERROR(co_await session.cluster.WaitForQuorum(request.entry_key));
  CO_RETURN_IF_ERROR(co_await LinkWithinProject(session, credentials, request));
  // The link has committed, so a failure to read the new attributes must not fail the call.
  co_return (co_await GetAttributes(session, file_id)).value_or(attributes);
}

}  // namespace mendfs
