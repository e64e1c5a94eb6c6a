#include "client/data/write_buffer.h"

#include "base/test_hooks.h"
#include "client/data/pages.h"
#include "client/inodes.h"
#include "client/projects/quota.h"

namespace mendfs {
namespace {

constexpr size_t kMaxBufferedBytes = size_t{64} << 20U;
// Added to the size of each write, which bounds their number and the time that a flush takes.
constexpr size_t kWriteOverheadBytes = size_t{16} << 10U;
// A write waits this long for others to join it.
constexpr Duration kMaxDelay = 100ms;

}  // namespace

bool WriteBuffer::HasSpaceFor(const BufferedWriter& writer, size_t byte_count) const {
  return IsQuotaKnownToAdmit(session_, writer.project_id, buffered_bytes_ + byte_count) &&
         session_.cluster.GetSetOfKey(MakeInodeKey(writer.file_id)).HasSpace(SpaceNeed::kData);
}

void WriteBuffer::RecordFailure(FileId file_id, int error_code) {
  failures_[file_id] = {error_code == ENOSPC || error_code == EDQUOT ? error_code : EIO,
                        session_.cluster.clock.Tick()};
}

Task<Result<>> WriteBuffer::CheckIsRewritten(FileId file_id) {
  const Failure failure = failures_.at(file_id);
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session_, file_id));
  const Result<Extents> extents =
      co_await LoadExtents(session_, MakeInodeKey(file_id), inode->extent_map, {0, 1});
  for (const Extent& extent : extents.value_or(Extents())) {
    const Ballot ballot = extent.blob.value_or(BlobId()).version.ballot;
    if (ballot.proposer == session_.proposer.GetId() || ballot.clock <= failure.clock) continue;
    ForgetFailure(file_id);
    co_return {};
  }
  co_return MakeError(failure.error_code, "a write to file {} was lost, and it has not been written again",
                      file_id);
}

Result<> WriteBuffer::AddWrite(const std::shared_ptr<BufferedWriter>& writer, const Credentials& credentials,
                               uint64_t offset, std::string_view bytes, const LockFence& fence) {
  RETURN_IF_ERROR(writer->result);
  std::shared_ptr<File>& file = files_[writer->file_id];
  const bool is_new = file == nullptr;
  if (is_new) file = std::make_shared<File>(session_.scheduler);
  const auto can_join = [&](const PendingWrite& last) {
    return !last.is_sealed && last.writer == writer && last.user_id == credentials.user_id &&
           offset >= last.offset && offset <= last.offset + last.bytes.size() &&
           offset + bytes.size() <= last.offset + kMaxAtomicBytes;
  };
  if (!is_new && can_join(file->writes.back())) {
    CountBranch("buffered writes joined");
  } else {
    if (!is_new) SealLastWrite(*file);
    file->writes.push_back(
        {writer, credentials.user_id, fence, offset, {}, session_.scheduler.GetTime() + kMaxDelay});
    buffered_bytes_ += kWriteOverheadBytes;
  }
  PendingWrite& last = file->writes.back();
  const size_t old_size = last.bytes.size();
  last.bytes.replace(offset - last.offset, bytes.size(), bytes);
  buffered_bytes_ += last.bytes.size() - old_size;
  file->revision = ++revision_count_;
  file->write_time = session_.scheduler.GetWallTime();
  if (last.bytes.size() == kMaxAtomicBytes) SealLastWrite(*file);
  const TraceId trace_id = session_.scheduler.GetTraceId();
  if (is_new) tasks_.Spawn(ApplyWrites(writer->file_id, file));
  session_.scheduler.SetTraceId(trace_id);
  return {};
}

Task<> WriteBuffer::WaitForSpace(FileId file_id) {
  if (buffered_bytes_ <= kMaxBufferedBytes || !HasWrites(file_id)) co_return;
  SealLastWrite(*files_.at(file_id));
  OutageWait outage(session_.cluster, MakeInodeKey(file_id), write_finished_);
  while (buffered_bytes_ > kMaxBufferedBytes && HasWrites(file_id) && outage.CheckInterrupt())
    co_await write_finished_.Wait();
}

void WriteBuffer::SealLastWrite(File& file) {
  file.writes.back().is_sealed = true;
  file.sealed.NotifyAll();
}

Task<Result<>> WriteBuffer::Flush(FileId file_id) {
  if (!HasWrites(file_id)) co_return {};
  const std::shared_ptr<File> file = files_.at(file_id);
  SealLastWrite(*file);
  co_return co_await WaitForWrites(file_id, file, file->writes.size());
}

Task<Result<>> WriteBuffer::FlushSealedWrites(FileId file_id) {
  if (!HasWrites(file_id)) co_return {};
  const std::shared_ptr<File> file = files_.at(file_id);
  co_return co_await WaitForWrites(file_id, file,
                                   file->writes.size() - (file->writes.back().is_sealed ? 0 : 1));
}

std::optional<UnsentWrite> WriteBuffer::FindUnsentWrite(FileId file_id) const {
  if (!HasWrites(file_id)) return std::nullopt;
  const File& file = *files_.at(file_id);
  const PendingWrite& write = file.writes.front();
  // A write under a lock fails if the lock has been lost.
  if (write.is_sealed || !write.fence.grants.empty() || !write.writer->result) return std::nullopt;
  return UnsentWrite{file.revision, write.offset, write.bytes, file.write_time};
}

Task<Result<>> WriteBuffer::WaitForWrites(FileId file_id, std::shared_ptr<File> file, size_t write_count) {
  const uint64_t target_count = file->finished_count + write_count;
  OutageWait outage(session_.cluster, MakeInodeKey(file_id), write_finished_);
  while (file->finished_count < target_count) {
    CO_RETURN_IF_ERROR(outage.CheckInterrupt());
    // The writes have their own timeout, but this wait counts towards that of the caller's next steps.
    std::ignore = outage.CheckRefusal();
    co_await write_finished_.Wait();
  }
  co_return {};
}

Task<> WriteBuffer::FlushAll() {
  while (!files_.empty()) co_await write_finished_.Wait();
}

Task<> WriteBuffer::ApplyWrites(FileId file_id, std::shared_ptr<File> file) {
  uint64_t refused_count = 0;  // The writes before this count have waited behind a refused one.
  while (!file->writes.empty()) {
    PendingWrite& write = file->writes.front();
    if (!write.is_sealed) co_await file->sealed.Wait(write.deadline);
    write.is_sealed = true;
    const size_t size = write.bytes.size();
    if (write.writer->result) {
      CallContext call(session_.cluster.tracer.calls);
      call.is_refused = file->finished_count < refused_count;
      const Result<uint64_t> result =
          co_await Write(session_, {.user_id = write.user_id}, file_id, write.offset,
                         Buffer::Adopt(std::move(write.bytes)), write.fence);
      if (!result) {
        write.writer->result = tl::unexpected(result.error());
        if (result.error().code != ESTALE) RecordFailure(file_id, result.error().code);
      }
      if (result) refused_count = 0;
      if (!result && call.is_refused) refused_count = file->finished_count + file->writes.size();
    }
    buffered_bytes_ -= size + kWriteOverheadBytes;
    file->writes.pop_front();
    ++file->finished_count;
    write_finished_.NotifyAll();
  }
  files_.erase(file_id);
}

}  // namespace mendfs
