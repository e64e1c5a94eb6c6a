#include "library/client_session.h"

#include <absl/debugging/leak_check.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "client/detached_task.h"
#include "client/health/reachability_reporter.h"
#include "client/locks/executables.h"
#include "runtime/clock_pause.h"
#include "runtime/host_name.h"

namespace mendfs {
namespace {

// A chain of operations that need no I/O lets the loop poll after this many.
constexpr uint64_t kStartsPerYield = 4096;

UserIdentity GetProcessIdentity() {
  std::vector<gid_t> group_ids(getgroups(0, nullptr));
  group_ids.resize(std::max(0, getgroups(group_ids.size(), group_ids.data())));
  return {geteuid(), getegid(), std::move(group_ids)};
}

Credentials MakeCredentials(UserIdentity identity) {
  return {identity.user_id, identity.group_id,
          [group_ids = std::move(identity.supplementary_group_ids)](uint32_t group_id) {
            return std::ranges::find(group_ids, group_id) != group_ids.end();
          }};
}

Task<Result<>> CloseDroppedFile(ClientSession& client, FileId file_id, uint64_t handle_id) {
  co_await client.CloseFile(file_id, handle_id);
  co_return {};
}

}  // namespace

FileHandleState::~FileHandleState() {
  const auto owner = session.lock();
  if (!owner) return;
  if (!is_blocking || !may_exclude_others || owner->IsOnOwnThread()) {
    owner->Dispatch([owner, file = file_id, handle = handle_id] { owner->StartCloseFile(file, handle); });
    return;
  }
  const auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> future = promise->get_future();
  owner->StartOperation<void>(CloseDroppedFile(*owner, file_id, handle_id),
                              [promise](const Result<>&) { promise->set_value(); });
  future.wait();
}

std::shared_ptr<ClientSession> ClientSession::Create(std::shared_ptr<ClientThread> thread,
                                                     const ClientOptions& options,
                                                     bool reports_reachability) {
  auto self = std::make_shared<ClientSession>(std::move(thread), options);
  const Timing timing{.outage_timeout = std::clamp<std::chrono::milliseconds>(options.outage_timeout, 0ms,
                                                                              kMaxOutageTimeout)};
  const bool uses_leases =
      options.uses_leases && (options.is_never_paused || !CanClockPauseAlone(self->thread_->GetClusterMap()));
  self->Dispatch([self, timing, reports_reachability, uses_leases] {
    Session& session = self->session_.emplace(self->loop_, self->thread_->GetNetwork(),
                                              self->thread_->GetClusterMap(), timing);
    if (!uses_leases) session.reader.DisableLeases();
    session.cluster.tracer.SetSlowCallThreshold(self->slow_call_threshold_);
    if (reports_reachability)
      session.background_tasks.Spawn(ReportReachability(session.cluster, GetHostName()));
  });
  return self;
}

ClientSession::ClientSession(std::shared_ptr<ClientThread> thread, const ClientOptions& options)
    : thread_(std::move(thread)),
      loop_(thread_->GetLoop()),
      thread_id_(thread_->GetId()),
      shutdown_timeout_(std::min<std::chrono::milliseconds>(options.shutdown_timeout, 24h)),
      identity_(options.identity),
      slow_call_threshold_(std::min<std::chrono::milliseconds>(options.slow_call_threshold, 24h)),
      start_signal_(loop_),
      shutdown_progress_(loop_) {}

Credentials ClientSession::GetCredentials() const {
  return MakeCredentials(identity_ ? *identity_ : GetProcessIdentity());
}

void ClientSession::Dispatch(absl::AnyInvocable<void()> function) {
  if (IsInherited()) return;
  if (IsOnOwnThread()) {
    function();
    return;
  }
  const std::lock_guard lock(dispatch_mutex_);
  if (!is_closed_) loop_.Post(std::move(function));
}

// An operation never starts inside its caller's callback, which would nest without bound.
Task<> ClientSession::DeferStart() {
  co_await start_signal_.Wait();
  if (++started_count_ < kStartsPerYield) co_return;
  co_await loop_.Yield();  // So does every other chain, until the loop has polled.
  started_count_ = 0;
}

void ClientSession::Shutdown() {
  if (IsInherited()) {
    // Destructors would join a missing thread, and change the epoll instance that the parent still uses.
    absl::IgnoreLeak(new std::shared_ptr(shared_from_this()));
    // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): the leak is the purpose.
    return;
  }
  MENDFS_CHECK(!IsOnOwnThread());
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  Dispatch([this, promise = std::move(promise)]() mutable {
    shutdown_scope_.Spawn(RunShutdown([promise = std::move(promise)]() mutable { promise.set_value(); }));
  });
  future.wait();
  thread_.reset();
}

Task<> ClientSession::RunShutdown(absl::AnyInvocable<void()> report_completion) {
  is_closing_ = true;
  if (running_count_ > 0) co_await shutdown_progress_.Wait(loop_.GetTime() + shutdown_timeout_);
  operations_.CancelAll();
  keep_open_by_handle_.clear();
  operations_.Spawn(DrainSession());
  if (!operations_.IsEmpty()) co_await shutdown_progress_.Wait(loop_.GetTime() + shutdown_timeout_);
  operations_.CancelAll();
  session_.reset();
  const std::lock_guard lock(dispatch_mutex_);
  is_closed_ = true;
  // Runs after this coroutine has ended, and after every function that was dispatched before.
  loop_.Post(std::move(report_completion));
}

Task<> ClientSession::DrainSession() {
  co_await session_->Drain();
  shutdown_progress_.NotifyAll();
}

FileHandle ClientSession::RegisterFile(FileId file_id, int flags, std::shared_ptr<void> keep_open) {
  static std::atomic<uint64_t> next_handle_id = 1;
  const uint64_t handle_id = next_handle_id.fetch_add(1, std::memory_order_relaxed);
  keep_open_by_handle_[handle_id] = std::move(keep_open);
  return {std::make_shared<FileHandleState>(weak_from_this(), handle_id, file_id, flags)};
}

Task<> ClientSession::CloseFile(FileId file_id, uint64_t handle_id) {
  if (keep_open_by_handle_.erase(handle_id) == 0) co_return;
  co_await DetachInOutage(*session_, file_id, session_->file_locks.CloseDescription(file_id, handle_id));
  co_await FinishWriting(*session_, file_id);
}

void ClientSession::StartCloseFile(FileId file_id, uint64_t handle_id) {
  if (keep_open_by_handle_.contains(handle_id))
    session_->background_tasks.Spawn(CloseFile(file_id, handle_id));
}

Result<std::shared_ptr<void>> ClientSession::PinFile(const FileHandle& file) const {
  const auto iterator = keep_open_by_handle_.find(file.state ? file.state->handle_id : 0);
  if (iterator == keep_open_by_handle_.end()) return MakeError(EBADF, "the file is not open in this client");
  return iterator->second;
}

}  // namespace mendfs
