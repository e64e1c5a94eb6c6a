// Changes the kernel's copy of a file, from a child process.
//
// A notification that locks pages waits uninterruptibly for their READ and WRITE requests, and meanwhile
// keeps its descriptor of the FUSE device open. In a killed mount it would keep the kernel from aborting the
// connection, and callers would hang. The child has a device descriptor of its own, and outlives the mount:
// it fails all requests until its notifications have returned. See journal/kernel-contract.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "fuse/page_cache/notifier_process.h"
#include "runtime/event_loop.h"

namespace mendfs::fuse {

class Notifier {
 public:
  // Forks, so it must precede the first thread of the mount.
  static Result<std::unique_ptr<Notifier>> Start(const std::filesystem::path& mount_point);
  Notifier(const Notifier&) = delete;
  Notifier& operator=(const Notifier&) = delete;
  ~Notifier();

  // Joins the connection of `device`. Notifications complete on `loop` while the result exists. An exit of
  // the child stops the loop.
  Result<std::unique_ptr<DescriptorWatch>> Attach(EventLoop& loop, int device);
  // Fails the current and all later notifications, since a mount that reads no more requests cannot complete
  // them. Returns an error if the child had exited before.
  Result<> Stop();
  // Makes the child fail the kernel's further requests, such as those that an unmount waits for. Follows
  // Stop.
  void Disconnect() const;

  // Fails with EPERM if a reload cannot reach the node.
  Task<Result<>> Send(Notification notification, std::string path = {});
  // Sends a notification that has no result. Returns false if the socket is full.
  bool TryPost(const Notification& notification) const;
  DeadlineTable& GetDeadlines() const { return *deadlines_; }
  // True for a thread of the child, whose requests must not wait for a notification.
  bool HasThread(pid_t thread_id) const;

 private:
  struct Completion {
    Signal signal;
    int error_code = 0;
  };

  Notifier(pid_t child_id, int socket, int device, std::unique_ptr<DeadlineTable> deadlines)
      : child_id_(child_id), socket_(socket), device_(device), deadlines_(std::move(deadlines)) {}

  // Returns false if the child has exited.
  bool ReceiveCompletions();
  void FailNotifications(Result<> error);

  pid_t child_id_;
  int socket_;
  int device_;  // The child's. This process closes it once it is attached.
  std::unique_ptr<DeadlineTable> deadlines_;
  Scheduler* scheduler_ = nullptr;
  Result<> state_;  // An error once notifications have ended.
  uint64_t last_id_ = 0;
  absl::flat_hash_map<uint64_t, Completion*> completions_;  // By notification id.
};

}  // namespace mendfs::fuse
