#include "fuse/caller/call_inspector.h"

#include <mutex>
#include <optional>
#include <utility>

#include "fuse/caller/caller_locks.h"

namespace mendfs::fuse {

// A thread may stay blocked until after the loop has been destroyed.
struct CallInspector::LoopReference {
  std::mutex mutex;
  EventLoop* loop =
      nullptr;  // Null once the inspector has been destroyed. Only the loop's thread changes it.
};

CallInspector::CallInspector(EventLoop& loop, Signal& progress, const bool& is_stopping)
    : progress_(progress), is_stopping_(is_stopping), loop_reference_(std::make_shared<LoopReference>()) {
  loop_reference_->loop = &loop;
}

CallInspector::~CallInspector() {
  const std::lock_guard lock(loop_reference_->mutex);
  loop_reference_->loop = nullptr;
}

template <typename T>
Task<Result<T>> CallInspector::RunInThread(std::function<T()> function) {
  const auto output = std::make_shared<std::optional<T>>();
  const auto run = [function, output, reference = loop_reference_, progress = &progress_] {
    auto complete = [value = function(), output, reference, progress] {
      output->emplace(value);
      if (reference->loop != nullptr) progress->NotifyAll();
    };
    const std::lock_guard lock(reference->mutex);
    if (reference->loop != nullptr) reference->loop->Post(std::move(complete));
  };
  if (!threads_.Run(run)) co_return MakeError(ENOMEM, "cannot start a thread to inspect the caller");
  while (!*output && !is_stopping_) co_await progress_.Wait();
  if (!*output) co_return MakeError(ENOTCONN, "the mount is stopping");
  co_return std::move(**output);
}

Task<Result<SystemCall>> CallInspector::ReadSystemCall(pid_t thread_id) {
  return RunInThread<SystemCall>([=] { return WaitForSystemCall(thread_id); });
}

Task<Result<WriteMode>> CallInspector::ReadWriteMode(pid_t thread_id, FileId file_id, uint64_t offset,
                                                     bool has_append_mode) {
  if (thread_id == 0) co_return WriteMode::kUnknown;
  co_return co_await RunInThread<WriteMode>(
      [=] { return FindWriteMode(thread_id, file_id, offset, has_append_mode); });
}

Task<Result<std::optional<ByteRange>>> CallInspector::FindSplitRead(pid_t thread_id, FileId file_id,
                                                                    ByteRange range) {
  return RunInThread<std::optional<ByteRange>>([=] { return FindSplitReadRange(thread_id, file_id, range); });
}

Task<Result<Buffer>> CallInspector::ReadSplitWrite(pid_t thread_id, FileId file_id, ByteRange range,
                                                   bool has_append_mode) {
  return RunInThread<Buffer>([=] { return ReadSplitWriteBytes(thread_id, file_id, range, has_append_mode); });
}

Task<Result<std::vector<MappedSegment>>> CallInspector::FindMappedSegments(pid_t thread_id,
                                                                           dev_t device_number,
                                                                           FileId file_id, ByteRange range) {
  if (thread_id == 0) co_return std::vector<MappedSegment>();
  co_return co_await RunInThread<std::vector<MappedSegment>>(
      [=] { return ListMappedSegments(thread_id, device_number, file_id, range); });
}

Task<Result<std::optional<BufferCandidates>>> CallInspector::FindBufferCandidates(pid_t thread_id,
                                                                                  dev_t device_number,
                                                                                  FileId file_id,
                                                                                  uint64_t offset) {
  if (thread_id == 0) co_return std::nullopt;
  co_return co_await RunInThread<std::optional<BufferCandidates>>(
      [=] { return ListBufferCandidates(thread_id, device_number, file_id, offset); });
}

Task<Result<std::optional<int64_t>>> CallInspector::ReadLockStartFromEnd(pid_t thread_id) {
  if (thread_id == 0) co_return std::nullopt;
  co_return co_await RunInThread<std::optional<int64_t>>([=] { return FindLockStartFromEnd(thread_id); });
}

}  // namespace mendfs::fuse
