// The credentials and the error reply of a request.
#include "fuse/request.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "fuse/buffered_reads.h"
#include "fuse/caller/call_age.h"
#include "fuse/caller/thread_credentials.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kErrorLogInterval = 1s;
// Far more than the time between two requests of one system call, apart from an outage.
constexpr Duration kThreadHistoryLifetime = 1min;

std::string_view MakeThreadKey(const pid_t& thread_id) {
  return {reinterpret_cast<const char*>(&thread_id), sizeof(thread_id)};
}

bool TryStartErrorLog(Adapter& adapter) {
  if (adapter.scheduler.GetTime() < adapter.next_error_log_time) return false;
  adapter.next_error_log_time = adapter.scheduler.GetTime() + kErrorLogInterval;
  return true;
}

}  // namespace

Request::Request(Adapter& adapter, fuse_req_t handle, NodeId node_id, CallContext& call)
    : adapter(adapter),
      call(call),
      session(adapter.session),
      handle(handle),
      caller(adapter, handle, node_id),
      credentials{.user_id = fuse_req_ctx(handle)->uid,
                  .group_id = fuse_req_ctx(handle)->gid,
                  .caller = &caller,
                  .thread_id = static_cast<uint32_t>(fuse_req_ctx(handle)->pid)} {
  if (caller.IsSquashed()) credentials.user_id = credentials.group_id = kSquashedId;
  if (ThreadHistory* history = adapter.threads.Find(MakeThreadKey(GetThreadId()))) {
    created_file = std::exchange(history->created_file, std::nullopt);
    if (GetThreadId() != LeaseExport::kUnknownThreadId) history->truncation.reset();
    call.is_refused =
        adapter.scheduler.GetTime() < std::exchange(history->refused_call_deadline, TimePoint::min());
  }
  call.skips_refusal_delay = true;
  call.is_interrupted = [this] { return IsInterrupted(); };
}

// The kernel sends no interrupt for the close of a process that is exiting.
bool Request::IsInterrupted() const {
  return has_pending_signal || (!ignores_caught_signals && fuse_req_interrupted(handle) != 0) ||
         IsThreadDying(GetThreadId());
}

Task<Result<>> Request::FlushBufferedWrites(NodeId node_id, std::string_view operation) const {
  // Their handlers flush unless they can include the buffered bytes.
  if ((operation == "getattr" || operation == "read") && IsBufferingThread(*this, node_id)) co_return {};
  // Its handler flushes, because no error may skip a complete unlock.
  if (operation == "setlk") co_return {};
  // The kernel does not repeat a release, and does not wait for it.
  if (operation == "release") call.is_interrupted = nullptr;
  Result<> result = co_await adapter.write_buffer.Flush(GetFileId(node_id));
  // These report the outcome of the writes.
  if (!result && (operation == "flush" || operation == "fsync")) result.error().code = EIO;
  co_return result;
}

ThreadHistory& Request::GetThreadHistory() const {
  const TimePoint now = adapter.scheduler.GetTime();
  Duration lifetime = kThreadHistoryLifetime;
  if (session.cluster.tracer.calls.outage_time > now - lifetime)
    lifetime += session.cluster.timing.outage_timeout;
  adapter.threads.Evict(now, lifetime, SIZE_MAX, kEvictionsPerUse);
  return adapter.threads.Touch(MakeThreadKey(GetThreadId()), now);
}

pid_t Request::GetProcessId() const {
  const pid_t thread_id = GetThreadId();
  if (thread_id == LeaseExport::kUnknownThreadId || IsThreadOfProcess(thread_id, thread_id)) return thread_id;
  pid_t& process_id = GetThreadHistory().process_id;
  if (process_id == 0 || !IsThreadOfProcess(thread_id, process_id))
    process_id = ReadProcessId(thread_id).value_or(thread_id);
  return process_id;
}

void Request::LogError(const Error& error) const {
  if ((error.code == EIO || error.code == EROFS) && TryStartErrorLog(adapter))
    spdlog::warn("a request of process {} failed: {}", fuse_req_ctx(handle)->pid, FormatError(error));
}

void Request::LogAmbiguity(const Error& error) const {
  if (!TryStartErrorLog(adapter)) return;
  if (GetThreadId() == LeaseExport::kUnknownThreadId || !IsProcOfOwnNamespace()) {
    spdlog::warn(
        "refused an ambiguous request: {}. The mount's PID namespace hides the caller: run the mount in the "
        "host's (hostPID: true, or --pid=host)",
        FormatError(error));
  } else {
    spdlog::warn(
        "refused an ambiguous request: {}. /proc does not show the call of thread {}: run the mount as root, "
        "and make the call directly from a 64-bit program, not through io_uring or another file system",
        FormatError(error), GetThreadId());
  }
}

void Request::ReplyError(const Error& error, RequestKind kind, fuse_ino_t node_id) const {
  LogError(error);
  if (error.code == EPERM && !error.message.empty() && caller.IsUnknown()) LogAmbiguity(error);
  int code = ToErrno(error.code);
  if (call.is_refused || call.was_interrupted) RecordRefusal(*this, node_id);
  if (code == EROFS && call.was_interrupted) code = EINTR;
  if (code == EROFS && kind == RequestKind::kRead) code = EIO;
  // A path that starts in a removed directory cannot be resolved again.
  if (code == ESTALE && GetNode(node_id).directory_attributes != nullptr) code = ENOENT;
  fuse_reply_err(handle, code);
}

Result<> Request::ReplyEmpty(const Result<>& result) const {
  if (result) fuse_reply_err(handle, 0);
  return result;
}

}  // namespace mendfs::fuse
