#include "tools/cli/archive/file_download.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/task_group.h"
#include "client/permissions.h"
#include "tools/cli/archive/local_metadata.h"
#include "tools/cli/archive/tree_copy.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentChunkCount = 8;

class FileDownload {
 public:
  FileDownload(FileClient& client, ArchiveState& state, FileId file_id, InodePointer inode,
               const DownloadTarget& target)
      : client_(client),
        state_(state),
        file_id_(file_id),
        inode_(std::move(inode)),
        target_(target),
        metadata_(FileMetadata::FromInode(file_id, *inode_, client.credentials)) {
    metadata_.RestrictToCaller(client.credentials);
  }

  Task<Result<CopyAction>> Run() {
    if (S_ISREG(inode_->mode)) CO_RETURN_IF_ERROR(CheckPermission(client_.credentials, *inode_, R_OK));
    if (target_.may_exist)
      CO_RETURN_IF_ERROR(co_await client_.RunBlocking([this] { return ReadExistingFile(); }));
    co_return co_await state_.hard_links.CopyOrLink(
        client_.session.scheduler, metadata_, [this] { return CopyFirstName(); },
        [this](const CopiedFile& first_copy) { return LinkFurtherName(first_copy); });
  }

 private:
  // Blocks.
  Result<> ReadExistingFile() {
    Result<LocalFile> file = target_.location.directory.OpenEntry(target_.location.name, O_PATH);
    if (HasErrorCode(file, ENOENT)) return {};
    ASSIGN_OR_RETURN(existing_file_, std::move(file));
    if (S_ISDIR(existing_file_.GetStatus().st_mode))
      return MakeError(EISDIR, "the destination is a directory");
    ASSIGN_OR_RETURN(existing_, ReadLocalMetadata(existing_file_));
    return {};
  }

  Task<Result<CopiedFile>> CopyFirstName() {
    CopiedFile copy{state_.hard_links.ChooseAction(metadata_, existing_, client_.credentials), 0,
                    target_.path, target_.location.directory.GetStatus().st_dev};
    if (copy.action == CopyAction::kCopy || !existing_) {
      CO_ASSIGN_OR_RETURN(copy.file_id,
                          co_await (S_ISREG(inode_->mode) ? CopyRegularFile() : CopySpecialFile()));
      co_return copy;
    }
    const FileMetadata& existing = *existing_;
    copy.file_id = existing.attributes.file_id;
    if (copy.action == CopyAction::kUpdateMetadata)
      CO_RETURN_IF_ERROR(co_await client_.RunBlocking(
          [&] { return WriteLocalMetadata(existing_file_, existing, metadata_); }));
    co_return copy;
  }

  Task<Result<CopyAction>> LinkFurtherName(const CopiedFile& first_copy) {
    if (target_.location.directory.GetStatus().st_dev != first_copy.file_system_id)
      co_return MakeError(EXDEV);
    if (existing_ && existing_->attributes.file_id == first_copy.file_id) co_return CopyAction::kSkip;
    co_return co_await client_.RunBlocking([&]() -> Result<CopyAction> {
      LocalFile file = target_.top_directory;
      for (const std::filesystem::path& name : std::filesystem::path(first_copy.path)) {
        ASSIGN_OR_RETURN(file, file.OpenEntry(name, O_PATH));
      }
      if (file.GetStatus().st_ino != first_copy.file_id)
        return tl::unexpected(AddPath(file.GetPath(), Error{EIO, "the first copy has been replaced"}));
      const LocalFile& directory = target_.location.directory;
      RETURN_IF_ERROR(InstallEntry(target_.location, [&](const std::string& name) {
        return directory.CheckCall(linkat(AT_FDCWD, file.GetDescriptorPath().c_str(),
                                          directory.GetDescriptor(), name.c_str(), AT_SYMLINK_FOLLOW),
                                   target_.location.name);
      }));
      return CopyAction::kCopy;
    });
  }

  // This and the next function return the inode number of the copy.
  Task<Result<uint64_t>> CopySpecialFile() {
    const LocalFile& directory = target_.location.directory;
    uint64_t inode_number = 0;
    const auto create_file = [&](const std::string& name) -> Result<> {
      const uint32_t type = inode_->mode & S_IFMT;
      RETURN_IF_ERROR(directory.CheckCall(
          S_ISLNK(type) ? symlinkat(inode_->symlink_target.c_str(), directory.GetDescriptor(), name.c_str())
                        : mknodat(directory.GetDescriptor(), name.c_str(), type, inode_->device),
          target_.location.name));
      ASSIGN_OR_RETURN(const LocalFile file, directory.OpenEntry(name, O_PATH));
      // The directory's owner may have put a link to another user's file there.
      if ((file.GetStatus().st_mode & S_IFMT) != type || file.GetStatus().st_nlink != 1)
        return file.MakeModifiedError();
      inode_number = file.GetStatus().st_ino;
      return WriteLocalMetadata(file, {}, metadata_);
    };
    CO_RETURN_IF_ERROR(
        co_await client_.RunBlocking([&] { return InstallEntry(target_.location, create_file); }));
    co_return inode_number;
  }

  Task<Result<uint64_t>> CopyRegularFile() {
    const std::shared_ptr<void> handle = client_.session.KeepOpen(file_id_);
    std::shared_ptr<PendingFile> pending;
    Buffer small_content;
    Result<> result;
    if (inode_->size <= kMaxBatchedFileBytes && metadata_.attributes.allocated_bytes >= inode_->size) {
      CO_ASSIGN_OR_RETURN(small_content, co_await ReadSmallContent());
    } else {
      CO_ASSIGN_OR_RETURN(pending, co_await client_.RunBlocking(
                                       [this] { return PendingFile::CreatePrivate(target_.location); }));
      result = co_await CopyExtents(pending->GetFile());
      if (result) result = co_await CheckSourceUnmodified();
    }
    // The destructor of a PendingFile blocks too.
    co_return co_await client_.RunBlocking([&]() -> Result<uint64_t> {
      std::shared_ptr<PendingFile> output = std::move(pending);
      RETURN_IF_ERROR(result);
      if (output == nullptr) {
        ASSIGN_OR_RETURN(output, PendingFile::CreatePrivate(target_.location));
        RETURN_IF_ERROR(output->GetFile().Write(small_content.GetView()));
      } else {
        RETURN_IF_ERROR(output->GetFile().CheckCall(
            ftruncate(output->GetFile().GetDescriptor(), static_cast<off_t>(inode_->size))));
      }
      RETURN_IF_ERROR(WriteLocalMetadata(output->GetFile(), {}, metadata_));
      RETURN_IF_ERROR(output->Commit());
      return output->GetFile().GetStatus().st_ino;
    });
  }

  Task<Result<Buffer>> ReadSmallContent() {
    if (inode_->size == 0) co_return Buffer();
    ContentVersion version;
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await Read(client_.session, file_id_, 0, kMaxAtomicBytes, {}, &version));
    if (version != GetWriteVersion(*inode_)) CO_RETURN_IF_ERROR(co_await CheckSourceUnmodified());
    state_.CountBytes(bytes.GetSize());
    co_return bytes;
  }

  Task<Result<>> CopyExtents(const LocalFile& output) {
    TaskGroup chunks(client_.session.scheduler);
    const auto seek = [&](uint64_t offset, SeekTarget seek_target) -> Task<Result<uint64_t>> {
      const Result<uint64_t> found_offset = co_await Seek(client_.session, file_id_, offset, seek_target);
      if (HasErrorCode(found_offset, ENXIO)) co_return inode_->size;
      co_return found_offset.map([this](uint64_t value) { return std::min(value, inode_->size); });
    };
    const auto start_chunks = [&]() -> Task<Result<>> {
      for (uint64_t offset = 0, end = 0; offset < inode_->size && !chunks.HasFailed(); offset = end) {
        CO_ASSIGN_OR_RETURN(offset, co_await seek(offset, SeekTarget::kData));
        CO_ASSIGN_OR_RETURN(end, co_await seek(offset, SeekTarget::kHole));
        for (; offset < end && !chunks.HasFailed(); offset += kMaxAtomicBytes) {
          co_await chunks.WaitUntilBelow(kMaxConcurrentChunkCount);
          chunks.Spawn(CopyChunk(output, offset, std::min<uint64_t>(end - offset, kMaxAtomicBytes)));
        }
      }
      co_return {};
    };
    const Result<> started = co_await start_chunks();
    CO_RETURN_IF_ERROR(co_await chunks.Join());
    co_return started;
  }

  Task<Result<>> CopyChunk(const LocalFile& output, uint64_t offset, uint32_t length) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(client_.session, file_id_, offset, length));
    state_.CountBytes(bytes.GetSize());
    co_return co_await client_.RunBlocking([&] { return output.WriteAt(offset, bytes.GetView()); });
  }

  Task<Result<>> CheckSourceUnmodified() {
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(client_.session, file_id_));
    if (inode->modification_time == inode_->modification_time && HasSameBytes(*inode, *inode_)) co_return {};
    co_return MakeError(EIO, "the file was modified during the copy");
  }

  FileClient& client_;
  ArchiveState& state_;
  const FileId file_id_;
  const InodePointer inode_;
  const DownloadTarget& target_;
  FileMetadata metadata_;
  LocalFile existing_file_;
  std::optional<FileMetadata> existing_;
};

}  // namespace

Task<Result<CopyAction>> DownloadFile(FileClient& client, ArchiveState& state, FileId file_id,
                                      InodePointer inode, const DownloadTarget& target) {
  FileDownload download(client, state, file_id, std::move(inode), target);
  co_return co_await download.Run();
}

}  // namespace mendfs
