#include "server/disk/async_writer.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <array>

namespace mendfs {
namespace {

constexpr Duration kMaxAverageDuration = 1ms;
constexpr Duration kBackoffDuration = 250ms;

}  // namespace

Result<std::unique_ptr<AsyncWriter>> AsyncWriter::Create(EventLoop& loop) {
  auto writer = std::make_unique<AsyncWriter>(loop);
  if (const int status = io_setup(1, &writer->context_); status < 0) {
    return MakeError(-status, "cannot create an AIO context (see the sysctl fs.aio-max-nr): {}",
                     std::generic_category().message(-status));
  }
  writer->event_descriptor_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (writer->event_descriptor_ < 0) return MakeFileError("create", "an eventfd", errno);
  writer->watch_ =
      loop.WatchReadable(writer->event_descriptor_, [writer = writer.get()] { writer->HandleCompletion(); });
  return writer;
}

AsyncWriter::~AsyncWriter() {
  watch_.reset();
  if (context_ != nullptr) io_destroy(context_);
  if (event_descriptor_ >= 0) close(event_descriptor_);
}

Task<Result<>> AsyncWriter::WriteDurably(const File& file, uint64_t offset, Buffer bytes) {
  MENDFS_CHECK(bytes_.GetSize() == 0);
  const TimePoint start = loop_.GetTime();
  iocb request{};
  io_prep_pwrite(&request, file.GetDescriptor(), const_cast<char*>(bytes.GetView().data()), bytes.GetSize(),
                 static_cast<int64_t>(offset));
  request.aio_rw_flags = RWF_DSYNC;
  io_set_eventfd(&request, event_descriptor_);
  std::array requests{&request};
  if (const int status = io_submit(context_, requests.size(), requests.data()); status < 0) {
    co_return MakeFileError("submit a write to", file.GetPath(), -status);
  }
  bytes_ = bytes;
  co_await completed_.Wait();
  const TimePoint now = loop_.GetTime();
  average_duration_ = (7 * average_duration_ + std::min(now - start, 4 * kMaxAverageDuration)) / 8;
  if (average_duration_ > kMaxAverageDuration) backoff_end_ = now + kBackoffDuration;
  if (std::cmp_equal(result_, bytes.GetSize())) co_return {};
  co_return MakeFileError("write and sync", file.GetPath(), result_ < 0 ? static_cast<int>(-result_) : EIO);
}

void AsyncWriter::HandleCompletion() {
  eventfd_t count = 0;
  if (eventfd_read(event_descriptor_, &count) < 0) return;
  // The kernel queues the event before it signals the descriptor.
  io_event event{};
  MENDFS_CHECK(io_getevents(context_, 1, 1, &event, nullptr) == 1);
  result_ = static_cast<int64_t>(event.res);
  bytes_ = {};
  completed_.NotifyOne();
}

}  // namespace mendfs
