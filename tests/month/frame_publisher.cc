#include "month/frame_publisher.h"

#include "client/operations.h"
#include "tools/workload/frame_content.h"

namespace mendfs {
namespace {

// Of the frames, one in each interval is never unlinked, so that some are as old as the run.
constexpr size_t kRecentFrameCount = 64;
constexpr uint64_t kPermanentFrameInterval = 64;

// Frames of 1 to 64 KiB cover the blobs that travel with their inodes and those that do not.
size_t GetFrameSize(uint64_t frame_index) { return size_t{1024} << (frame_index % 7); }

// Only the tasks of a call wait for an outage.
template <typename T>
Task<T> RunCall(Session& session, Task<T> task) {
  const CallContext call(session.cluster.tracer.calls);
  co_return co_await task;
}

}  // namespace

Task<Result<>> FramePublisher::PublishFrame(Random& random) {
  const uint64_t frame_index = publish_count_++;
  const Location location{directory_id_, MakeFrameName(frame_index)};
  const Location temporary_location{directory_id_, location.name + ".tmp"};
  {
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await RunCall(session_, Create(session_, {}, temporary_location, {.mode = S_IFREG | 0644})));
    const std::shared_ptr<void> handle = session_.KeepOpen(attributes.file_id);
    CO_RETURN_IF_ERROR(
        co_await RunCall(session_, Write(session_, {}, attributes.file_id, 0,
                                         Buffer::Adopt(bench::MakeFrameContent(frame_index, location.name,
                                                                               GetFrameSize(frame_index))))));
  }
  CO_RETURN_IF_ERROR(
      co_await RunCall(session_, Rename(session_, {}, temporary_location, location, RenameMode::kReplace)));
  CO_RETURN_IF_ERROR(co_await VerifyFrame(frame_index));
  (frame_index % kPermanentFrameInterval == 0 ? permanent_indexes_ : recent_indexes_).push_back(frame_index);
  if (recent_indexes_.size() <= kRecentFrameCount) co_return {};
  std::swap(recent_indexes_[random.DrawBelow(recent_indexes_.size())], recent_indexes_.back());
  const uint64_t unlinked_index = recent_indexes_.back();
  recent_indexes_.pop_back();
  co_return co_await UnlinkFrame(unlinked_index);
}

Task<Result<>> FramePublisher::VerifyFrames() {
  for (const auto* indexes : {&permanent_indexes_, &recent_indexes_}) {
    for (const uint64_t frame_index : *indexes) CO_RETURN_IF_ERROR(co_await VerifyFrame(frame_index));
  }
  co_return {};
}

std::string FramePublisher::MakeFrameName(uint64_t frame_index) const {
  return fmt::format("{}.{}.exr", name_prefix_, frame_index);
}

Task<Result<>> FramePublisher::VerifyFrame(uint64_t frame_index) {
  const Location location{directory_id_, MakeFrameName(frame_index)};
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await RunCall(verifier_, LookUp(verifier_, {}, location)));
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await RunCall(verifier_, Read(verifier_, attributes.file_id, 0, kMaxAtomicBytes)));
  co_return bench::VerifyFrameContent(bytes.GetView(), frame_index, location.name, GetFrameSize(frame_index));
}

Task<Result<>> FramePublisher::UnlinkFrame(uint64_t frame_index) {
  const Location location{directory_id_, MakeFrameName(frame_index)};
  CO_RETURN_IF_ERROR(co_await VerifyFrame(frame_index));
  CO_RETURN_IF_ERROR(co_await RunCall(session_, Unlink(session_, {}, location)));
  const Result<Attributes> attributes = co_await RunCall(verifier_, LookUp(verifier_, {}, location));
  if (HasErrorCode(attributes, ENOENT)) co_return {};
  CO_RETURN_IF_ERROR(attributes);
  co_return MakeError(EUCLEAN, "{} exists after its unlink", location.name);
}

}  // namespace mendfs
