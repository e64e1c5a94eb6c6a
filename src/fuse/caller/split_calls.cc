#include "fuse/caller/split_calls.h"

#include <optional>
#include <utility>

namespace mendfs::fuse {
namespace {

// A part has at least one byte in each of its pages.
constexpr size_t kMinInspectedBytes = 256;

std::map<pid_t, CallRemainder>& GetRemainders(const Request& request, uint64_t handle) {
  return request.adapter.open_files.Get(handle).call_remainders;
}

// Empty unless the thread's previous request has left bytes at `offset`.
std::optional<CallRemainder> TakeRemainder(const Request& request, uint64_t handle, uint64_t offset,
                                           bool is_write) {
  auto entry = GetRemainders(request, handle).extract(static_cast<pid_t>(request.GetThreadId()));
  if (!entry || entry.mapped().offset != offset || entry.mapped().is_write != is_write) return std::nullopt;
  return std::move(entry.mapped());
}

// Keeps what follows the first `length` bytes.
void KeepRemainder(const Request& request, uint64_t handle, CallRemainder remainder, size_t length) {
  remainder.offset += length;
  if (remainder.offset >= remainder.call_range.end || length > remainder.bytes.GetSize()) return;
  remainder.bytes = remainder.bytes.Slice(length);
  GetRemainders(request, handle)[static_cast<pid_t>(request.GetThreadId())] = std::move(remainder);
}

}  // namespace

bool MayBeCallPart(const Request& request, uint64_t handle, size_t length) {
  if (!request.adapter.splits_calls || request.GetThreadId() == LeaseExport::kUnknownThreadId) return false;
  return (kMinInspectedBytes <= length && length < kMaxAtomicBytes) ||
         GetRemainders(request, handle).contains(static_cast<pid_t>(request.GetThreadId()));
}

Task<Result<Buffer>> ReadCallPart(Request& request, NodeId node_id, uint64_t handle, ByteRange range,
                                  absl::FunctionRef<Task<Result<Buffer>>(ByteRange)> read) {
  const size_t length = range.end - range.begin;
  std::optional<CallRemainder> remainder = TakeRemainder(request, handle, range.begin, /*is_write=*/false);
  CO_ASSIGN_OR_RETURN(const std::optional<ByteRange> call_range,
                      co_await request.adapter.call_inspector.FindSplitRead(
                          request.GetThreadId(), request.GetFileId(node_id), range));
  if (!call_range) co_return co_await read(range);
  // A call can end early, and a later one must not get its bytes.
  if (!remainder || remainder->call_range.begin != call_range->begin) {
    CO_ASSIGN_OR_RETURN(Buffer bytes, co_await read({range.begin, call_range->end}));
    remainder = CallRemainder{*call_range, range.begin, std::move(bytes)};
  }
  KeepRemainder(request, handle, *remainder, length);
  co_return remainder->bytes.Slice(0, length);
}

Task<Result<Buffer>> GetBytesToWrite(Request& request, NodeId node_id, uint64_t handle, uint64_t offset,
                                     Buffer part, bool has_append_mode) {
  if (const auto remainder = TakeRemainder(request, handle, offset, /*is_write=*/true)) {
    // A program can change its buffer during the call.
    if (!remainder->bytes.GetView().starts_with(part.GetView())) co_return part;
    KeepRemainder(request, handle, *remainder, part.GetSize());
    co_return Buffer();
  }
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await request.adapter.call_inspector.ReadSplitWrite(
                                              request.GetThreadId(), request.GetFileId(node_id),
                                              {offset, offset + part.GetSize()}, has_append_mode));
  if (!bytes.GetView().starts_with(part.GetView())) co_return part;
  KeepRemainder(request, handle, {{offset, offset + bytes.GetSize()}, offset, bytes, /*is_write=*/true},
                part.GetSize());
  co_return bytes;
}

void ForgetCallParts(const Request& request, uint64_t handle) {
  GetRemainders(request, handle).erase(static_cast<pid_t>(request.GetThreadId()));
}

}  // namespace mendfs::fuse
