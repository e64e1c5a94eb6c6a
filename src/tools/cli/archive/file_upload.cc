#include "tools/cli/archive/file_upload.h"

#include <fmt/ranges.h>

#include "client/change_times.h"
#include "client/inodes.h"
#include "client/transaction/materialize.h"
#include "protocol/value_rules.h"
#include "tools/cli/archive/local_metadata.h"

namespace mendfs {
namespace {

Task<Result<Attributes>> PublishContent(FileClient& client, ArchiveState& state, UploadSource& source,
                                        const Location& location) {
  const Inode attributes = source.metadata.MakeInodeAttributes();
  FileCopy copy{attributes};
  const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
    Result<Buffer> chunk;
    if (source.first_chunk) {
      chunk = *std::exchange(source.first_chunk, std::nullopt);
    } else if (!source.reader.IsAtEnd()) {
      chunk = co_await client.RunBlocking([&] { return source.reader.ReadChunk(); });
    }
    CO_RETURN_IF_ERROR(chunk);
    copy.offset = chunk->GetSize() > 0 ? source.reader.GetChunkOffset() : source.metadata.attributes.size;
    state.CountBytes(chunk->GetSize());
    co_return chunk;
  };
  co_return co_await PublishFile(client.session, client.credentials, location, attributes.mode & ALLPERMS,
                                 RenameMode::kReplace, read_content, {}, &copy);
}

// Returns the id of the destination.
Task<Result<FileId>> CreateCopy(FileClient& client, ArchiveState& state, UploadSource& source,
                                const Location& location) {
  const FileMetadata& metadata = source.metadata;
  if (S_ISREG(metadata.attributes.mode))
    co_return (co_await PublishContent(client, state, source, location)).map(&Attributes::file_id);
  const Inode attributes = metadata.MakeInodeAttributes();
  const NewFile file{.mode = attributes.mode,
                     .device = metadata.attributes.device,
                     .symlink_target = metadata.symlink_target,
                     .attributes = &attributes};
  CO_ASSIGN_OR_RETURN(const Attributes created,
                      co_await CreateOrReplace(client, location, [&](const Location& new_location) {
                        return Create(client.session, client.credentials, new_location, file);
                      }));
  // Another session may link it.
  if (metadata.attributes.link_count > 1)
    CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(client.session, created.file_id));
  co_return created.file_id;
}

}  // namespace

Result<UploadSource> UploadSource::Read(LocalFile file, const Credentials& credentials) {
  UploadSource source{std::move(file)};
  ASSIGN_OR_RETURN(source.metadata, ReadLocalMetadata(source.file, &source.omitted_names));
  source.metadata.RestrictToCaller(credentials);
  return source;
}

void UploadSource::ReportOmissions(ArchiveState& state) const {
  if (omitted_names.empty()) return;
  state.ReportFailure(
      AddPath(file.GetPath(),
              Error{EOPNOTSUPP, fmt::format("the copy has mode {:o}, and lacks the extended attributes {}",
                                            metadata.attributes.mode & ALLPERMS, omitted_names)}));
}

Task<Result<std::optional<FileMetadata>>> FindClusterMetadata(FileClient& client, const Location& location) {
  co_return co_await RetryWhileStale(location.name, [&]() -> Task<Result<std::optional<FileMetadata>>> {
    const Result<DirectoryEntry> entry = co_await LookUpEntry(client.session, client.credentials, location);
    if (HasErrorCode(entry, ENOENT)) co_return std::nullopt;
    CO_RETURN_IF_ERROR(entry);
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(client.session, entry->file_id));
    co_return FileMetadata::FromInode(entry->file_id, *inode, client.credentials);
  });
}

Task<Result<>> WriteClusterMetadata(FileClient& client, const FileMetadata& current,
                                    const FileMetadata& metadata) {
  const FileId file_id = current.attributes.file_id;
  const uint32_t caller_id = client.credentials.user_id;
  // In one update, because a mixture of two versions could exceed a limit, or grant what neither does.
  const auto replace_access = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    if (caller_id != 0 && caller_id != inode.user_id) return MakeError(EPERM);
    Inode changed = metadata.MakeInodeAttributes();
    changed.access_time = inode.access_time;
    changed.modification_time = inode.modification_time;
    for (const ExtendedAttribute& attribute : inode.extended_attributes) {
      if (caller_id != 0 && IsTrustedAttributeName(attribute.name))
        changed.extended_attributes.push_back(attribute);
    }
    RETURN_IF_ERROR(CheckAttributeBytes(changed.extended_attributes));
    RETURN_IF_ERROR(proposal.RequireSpace(changed.extended_attributes.empty() ? SpaceNeed::kInPlaceChange
                                                                              : SpaceNeed::kData));
    CopyInodeAttributes(changed, ModifyInode(proposal));
    AdvanceChangeTime(client.session, ModifyInode(proposal));
    return {};
  };
  if (!current.HasSameAccess(metadata))
    CO_RETURN_IF_ERROR(co_await UpdateInode(client.session, file_id, replace_access));
  const AttributeChanges times{.access_time = metadata.attributes.access_time,
                               .modification_time = metadata.attributes.modification_time};
  CO_RETURN_IF_ERROR(co_await SetAttributes(client.session, client.credentials, file_id, times));
  co_return {};
}

Task<Result<CopyAction>> UploadFile(FileClient& client, ArchiveState& state, UploadSource& source,
                                    Location location, bool may_exist) {
  std::optional<FileMetadata> existing;
  if (may_exist) {
    CO_ASSIGN_OR_RETURN(existing, co_await FindClusterMetadata(client, location));
  }
  if (existing && S_ISDIR(existing->attributes.mode))
    co_return MakeError(EISDIR, "the destination is a directory");
  const auto copy = [&]() -> Task<Result<CopiedFile>> {
    CopyAction action = state.hard_links.ChooseAction(source.metadata, existing, client.credentials);
    if (action != CopyAction::kCopy && existing) {
      CO_ASSIGN_OR_RETURN(const bool has_lost_data,
                          co_await state.lost_data.HasLostData(client.session, existing->attributes));
      if (has_lost_data) action = CopyAction::kCopy;
    }
    if (action == CopyAction::kCopy || !existing) {
      CO_ASSIGN_OR_RETURN(const FileId file_id, co_await CreateCopy(client, state, source, location));
      co_return CopiedFile{action, file_id};
    }
    if (action == CopyAction::kUpdateMetadata)
      CO_RETURN_IF_ERROR(co_await WriteClusterMetadata(client, *existing, source.metadata));
    co_return CopiedFile{action, existing->attributes.file_id};
  };
  const auto link = [&](const CopiedFile& first_copy) -> Task<Result<CopyAction>> {
    if (existing && existing->attributes.file_id == first_copy.file_id) co_return CopyAction::kSkip;
    CO_RETURN_IF_ERROR(co_await CreateOrReplace(client, location, [&](const Location& new_location) {
      return CreateHardLink(client.session, client.credentials, first_copy.file_id, new_location);
    }));
    co_return CopyAction::kCopy;
  };
  co_return co_await state.hard_links.CopyOrLink(client.session.scheduler, source.metadata, copy, link);
}

}  // namespace mendfs
