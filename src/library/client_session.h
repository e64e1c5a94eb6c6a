// The state behind one public client: its Session, open files and running operations.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "client/credentials.h"
#include "client/session.h"
#include "library/client_thread.h"
#include "mendfs/client.h"
#include "runtime/fork_safety.h"

namespace mendfs {

struct FileHandleState {
  ~FileHandleState();

  std::weak_ptr<ClientSession> session;
  uint64_t handle_id = 0;  // Unique in the process.
  FileId file_id = 0;
  int flags = 0;
  // If both are set, the destructor waits for the close.
  mutable std::atomic<bool> is_blocking = false;         // It belongs to a BlockingClient.
  mutable std::atomic<bool> may_exclude_others = false;  // It has set a lock, or writes an executable.
};

// Operations and files may keep this object after Shutdown, when it only rejects calls.
class ClientSession : public std::enable_shared_from_this<ClientSession> {
 public:
  static std::shared_ptr<ClientSession> Create(std::shared_ptr<ClientThread> thread,
                                               const ClientOptions& options,
                                               bool reports_reachability = false);
  ClientSession(std::shared_ptr<ClientThread> thread, const ClientOptions& options);

  // Thread-safe members.
  const std::shared_ptr<ClientThread>& GetThread() const { return thread_; }
  // Those of ClientOptions::identity, or else the current ones of the calling thread.
  Credentials GetCredentials() const;
  // True in a child of fork, where the thread is gone and may have left any member locked or half changed.
  bool IsInherited() const { return fork_generation_ != GetForkGeneration(); }
  bool IsOnOwnThread() const {
    return !IsInherited() && !is_closed_ && std::this_thread::get_id() == thread_id_;
  }
  // Runs `function` on the client's thread, inline if that is the caller's. Discards it after Shutdown, and
  // if inherited.
  void Dispatch(absl::AnyInvocable<void()> function);
  // Blocks until the operations have ended and the Session is drained and destroyed.
  void Shutdown();

  template <typename T>
  void StartOperation(Task<Result<T>> task, Callback<T> callback) {
    if (IsInherited()) {
      Completion<T>(std::move(callback))
          .Complete(MakeError(ENOTCONN, "the client was inherited through fork; call Connect in the child"));
      return;
    }
    Dispatch([self = shared_from_this(), task = std::move(task),
              completion = Completion<T>(std::move(callback))]() mutable {
      if (self->is_closing_) return;
      self->operations_.Spawn(self->RunOperation(std::move(task), std::move(completion)));
      self->start_signal_.NotifyOne();
    });
  }

  // Members for the client's thread.
  Scheduler& GetScheduler() { return loop_; }
  Session& GetSession() { return *session_; }
  FileHandle RegisterFile(FileId file_id, int flags, std::shared_ptr<void> keep_open);
  // Releases the locks of the handle.
  Task<> CloseFile(FileId file_id, uint64_t handle_id);
  void StartCloseFile(FileId file_id, uint64_t handle_id);
  // Returns a reference that keeps the file open during an operation. Fails with EBADF.
  Result<std::shared_ptr<void>> PinFile(const FileHandle& file) const;

 private:
  // Calls the callback exactly once: with ECANCELED if it is destroyed without a result.
  template <typename T>
  class Completion {
   public:
    explicit Completion(Callback<T> callback) : callback_(std::move(callback)) {}
    Completion(Completion&& other) noexcept : callback_(std::exchange(other.callback_, nullptr)) {}
    ~Completion() {
      if (callback_) callback_(MakeError(ECANCELED, "the client was destroyed"));
    }
    void Complete(Result<T> result) {
      if (!result) result.error().code = ToErrno(result.error().code);
      if (callback_) std::exchange(callback_, nullptr)(std::move(result));
    }

   private:
    Callback<T> callback_;
  };

  template <typename T>
  Task<> RunOperation(Task<Result<T>> task, Completion<T> completion) {
    ++running_count_;
    co_await DeferStart();
    if (slow_call_threshold_ > Duration::zero()) {
      completion.Complete(co_await TraceOperation(std::move(task)));
    } else {
      const CallContext call(session_->cluster.tracer.calls);
      completion.Complete(co_await task);
    }
    // The child of a callback that has called fork must not return into the loop, which is the parent's.
    MENDFS_CHECK(!IsInherited());
    if (--running_count_ == 0) shutdown_progress_.NotifyAll();
  }

  template <typename T>
  Task<Result<T>> TraceOperation(Task<Result<T>> task) {
    const CallTrace call(session_->cluster.tracer, "library operation", 0, {});
    co_return co_await task;
  }

  Task<> DeferStart();
  Task<> RunShutdown(absl::AnyInvocable<void()> report_completion);
  Task<> DrainSession();

  std::shared_ptr<ClientThread> thread_;
  EventLoop& loop_;
  const std::thread::id thread_id_;
  const uint64_t fork_generation_ = GetForkGeneration();
  const Duration shutdown_timeout_;
  const std::optional<UserIdentity> identity_;
  const Duration slow_call_threshold_;

  std::mutex dispatch_mutex_;
  std::atomic<bool> is_closed_ = false;  // Written under dispatch_mutex_.

  bool is_closing_ = false;
  size_t running_count_ = 0;
  uint64_t started_count_ = 0;
  Signal start_signal_;
  Signal shutdown_progress_;
  std::optional<Session> session_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<void>> keep_open_by_handle_;
  TaskScope operations_;
  TaskScope shutdown_scope_;
};

}  // namespace mendfs
