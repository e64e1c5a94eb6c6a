// Writes a file as an orphan and then links it. A small file takes two rounds to disk.
#include <array>

#include "base/task_group.h"
#include "client/data/extent_edits.h"
#include "client/operations.h"
#include "client/operations/link.h"
#include "client/permissions.h"
#include "client/projects/quota.h"
#include "client/projects/trash_space.h"
#include "protocol/assigned_numbers.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr size_t kFirstAcceptChunkCount = 4;
constexpr size_t kMaxConcurrentWrites = 8;
constexpr int kMaxAttemptCount = 3;
constexpr FeatureLevel kUnnamedUsageLevel = kNextFeatureLevel;  // See Inode::awaits_first_link.

// Cuts the content into chunks of at most one blob.
class ChunkReader {
 public:
  ChunkReader(const ContentSource& read_content, const FileCopy* copy)
      : read_content_(read_content), copy_(copy) {}

  // Returns an empty chunk at the end.
  Task<Result<Buffer>> ReadChunk() {
    if (rest_.GetSize() == 0) {
      CO_ASSIGN_OR_RETURN(rest_, co_await read_content_());
      if (copy_ != nullptr) next_offset_ = copy_->offset;
      if (next_offset_ > kMaxFileBytes - rest_.GetSize()) co_return MakeError(EFBIG);
    }
    Buffer chunk = rest_.Slice(0, kMaxAtomicBytes);
    rest_ = rest_.Slice(chunk.GetSize());
    chunk_offset_ = std::exchange(next_offset_, next_offset_ + chunk.GetSize());
    co_return chunk;
  }

  // Of the latest chunk. At the end, it is the file's size.
  uint64_t GetChunkOffset() const { return chunk_offset_; }

 private:
  const ContentSource& read_content_;
  const FileCopy* copy_;
  Buffer rest_;
  uint64_t chunk_offset_ = 0;
  uint64_t next_offset_ = 0;
};

// The chunks of the first accept. If they are the whole content, an attempt can be repeated.
struct FirstChunks {
  std::vector<Buffer> chunks;
  std::array<uint64_t, kFirstAcceptChunkCount + 1> offsets{};  // Also of what follows the chunks.
  bool is_complete = false;

  // Returns false for the end of the content, and for a chunk beyond the first accept.
  bool TryAddChunk(uint64_t offset, const Buffer& chunk) {
    offsets[chunks.size()] = offset;
    is_complete = chunk.GetSize() == 0;
    if (is_complete || chunks.size() == kFirstAcceptChunkCount) return false;
    chunks.push_back(chunk);
    return true;
  }

  void AddEdits(Proposal& proposal) const {
    for (size_t index = 0; index < chunks.size(); ++index)
      AddDataEdit(proposal, offsets[index], chunks[index]);
    ModifyInode(proposal).size = offsets[chunks.size()];
  }
};

Task<Result<>> WriteRemainingChunks(Session& session, ChunkReader& reader, FileId file_id, Buffer chunk,
                                    const FileCopy* copy) {
  const Credentials root;  // Keeps the setuid and setgid bits.
  TaskGroup writes(session.scheduler);
  Result<> result;
  const auto write_chunk = [&](uint64_t offset, Buffer bytes) -> Task<> {
    const Result<uint64_t> written =
        MarkNotApplied(co_await Write(session, root, file_id, offset, std::move(bytes)));
    if (!written) result = tl::unexpected(written.error());
  };
  while (result && chunk.GetSize() > 0) {
    writes.Spawn(write_chunk(reader.GetChunkOffset(), chunk));
    co_await writes.WaitUntilBelow(kMaxConcurrentWrites);
    const Result<Buffer> next_chunk = co_await reader.ReadChunk();
    if (!next_chunk) result = tl::unexpected(next_chunk.error());
    chunk = next_chunk.value_or(Buffer());
  }
  co_await writes.WaitForAll();
  if (!result || copy == nullptr) co_return result;
  const AttributeChanges changes{.size = reader.GetChunkOffset(),
                                 .modification_time = copy->attributes.modification_time};
  CO_RETURN_IF_ERROR(MarkNotApplied(co_await SetAttributes(session, root, file_id, changes)));
  co_return {};
}

// Otherwise the file would count towards its project until the servers delete it.
Task<> ReleaseUsage(Session& session, FileId file_id, const Error& write_error) {
  if (write_error.code == EROFS) co_return;
  std::ignore = co_await UpdateInode(session, file_id, [](Proposal& proposal, const Inode& inode) {
    if (inode.awaits_first_link) ModifyInode(proposal).awaits_first_link = false;
    return Result<>();
  });
}

Task<Result<>> OpenDestination(Session& session, const Credentials& credentials, const Location& location,
                               LinkRequest& request) {
  request.read_time = session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(request.directory, co_await OpenParent(session, credentials, location));
  CO_RETURN_IF_ERROR(CheckPermission(credentials, *request.directory, kDirectoryChangeMask));
  if (IsDotName(location.name)) co_return MakeError(EISDIR);
  request.entry_key = MakeEntryKey(location.directory_id, location.name);
  co_return {};
}

Task<Result<Attributes>> WriteAndLink(Session& session, const Credentials& credentials,
                                      const Location& location, uint32_t permissions, RenameMode mode,
                                      const ContentSource& read_content, const LocationSource& resolve_again,
                                      const FileCopy* copy, uint32_t umask, FirstChunks& first) {
  LinkRequest request{.mode = mode, .is_first_link = true};
  CO_RETURN_IF_ERROR(co_await OpenDestination(session, credentials, location, request));
  ChunkReader reader(read_content, copy);
  Buffer chunk;
  while (!first.is_complete) {
    CO_ASSIGN_OR_RETURN(chunk, co_await reader.ReadChunk());
    if (!first.TryAddChunk(reader.GetChunkOffset(), chunk)) break;
  }
  const bool is_complete = first.is_complete;
  const FileId project_id = request.directory->project_id;
  if (project_id != 0) {
    CO_RETURN_IF_ERROR(
        co_await ChargeQuota(session, {project_id, CountBytes(first.chunks), /*file_count=*/1}));
  }
  // The wait precedes the announcement of the link, which servers would fence meanwhile.
  UpdateLimiter::Permit link_permit(session.update_limiter, request.entry_key);
  if (is_complete) {
    CO_RETURN_IF_ERROR(co_await link_permit.Acquire(kMaxConcurrentLinks));
    session.proposer.StartPrepare(request.entry_key);
  }

  std::shared_ptr<void> handle;
  std::optional<Link> link;
  Attributes attributes;
  const auto create_inode = [&](Proposal& proposal) -> Result<> {
    if (proposal.GetValue().HasContent()) return MakeReusedIdError(request.file_id);
    RETURN_IF_ERROR(proposal.RequireSpace());
    proposal.Modify().content = MakeInode(credentials, *request.directory, S_IFREG | (permissions & ALLPERMS),
                                          umask, session.scheduler.GetWallTime());
    if (copy != nullptr) CopyInodeAttributes(copy->attributes, ModifyInode(proposal));
    first.AddEdits(proposal);
    ModifyInode(proposal).awaits_first_link =
        !is_complete && project_id != 0 && session.cluster.IsFeatureLevelUsable(kUnnamedUsageLevel);
    if (is_complete) link = AnnounceLink(session, proposal, request);
    attributes = MakeAttributes(request.file_id, ModifyInode(proposal));
    return {};
  };
  const auto store_file = [&](FileId file_id) -> Task<Result<>> {
    handle = session.KeepOpen(file_id, is_complete ? ReportMode::kDeferred : ReportMode::kUnretained);
    // Later chunks cannot be read again, so the file must survive a pause of this client.
    if (!is_complete) CO_RETURN_IF_ERROR(co_await session.open_files.RequireReport(file_id));
    UploadLimiter::Permit permit(session.cluster.GetSetOfKey(MakeInodeKey(file_id)).GetUploadLimiter());
    co_await permit.Acquire(CountBytes(first.chunks));
    request.file_id = file_id;
    const Key inode_key = MakeInodeKey(file_id);
    session.proposer.AssumeOwnership(inode_key, session.proposer.MakeBallot(inode_key));
    co_return co_await session.proposer.Update(inode_key, create_inode);
  };
  CO_RETURN_IF_ERROR(
      MarkNotApplied(co_await PlaceFileInProject(session, project_id, request.entry_key, 1, store_file)));
  if (!is_complete) {
    const Result<> written = co_await WriteRemainingChunks(session, reader, request.file_id, chunk, copy);
    if (!written && project_id != 0) co_await ReleaseUsage(session, request.file_id, written.error());
    CO_RETURN_IF_ERROR(written);
    CO_ASSIGN_OR_RETURN(attributes, co_await GetAttributes(session, request.file_id));
    CO_RETURN_IF_ERROR(co_await link_permit.Acquire(kMaxConcurrentLinks));
  }
  // The content can take any time, during which the directory may have been moved or made read-only.
  const Key announced_key = request.entry_key;
  Result<Location> final_location = location;
  if (resolve_again) final_location = MarkNotApplied(co_await resolve_again());
  CO_RETURN_IF_ERROR(final_location);
  CO_RETURN_IF_ERROR(
      MarkNotApplied(co_await OpenDestination(session, credentials, *final_location, request)));
  if (request.entry_key != announced_key || request.directory->project_id != project_id) link.reset();
  CO_RETURN_IF_ERROR(co_await LinkFile(session, credentials, request, link));
  attributes.link_count = 1;
  co_return attributes;
}

}  // namespace

Task<Result<Attributes>> PublishFile(Session& session, const Credentials& credentials,
                                     const Location& location, uint32_t permissions, RenameMode mode,
                                     const ContentSource& read_content, LocationSource resolve_again,
                                     const FileCopy* copy, uint32_t umask) {
  FirstChunks first;
  int attempt_count = 0;
  do {
    Result<Attributes> result = co_await WriteAndLink(session, credentials, location, permissions, mode,
                                                      read_content, resolve_again, copy, umask, first);
    if (!HasErrorCode(result, ESTALE)) co_return result;
  } while (first.is_complete && ++attempt_count < kMaxAttemptCount);
  co_return MakeError(EROFS, "the unnamed file expired while this client could not reach its replica set");
}

}  // namespace mendfs
