#include "fuse/page_cache/notifier.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <utility>

namespace mendfs::fuse {

Result<std::unique_ptr<Notifier>> Notifier::Start(const std::filesystem::path& mount_point) {
  ASSIGN_OR_RETURN(std::unique_ptr<DeadlineTable> deadlines, DeadlineTable::Create());
  const int device = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  if (device < 0) return MakeError(errno, "cannot open /dev/fuse");
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return MakeError(errno, "cannot create a socket pair");
  const pid_t child_id = fork();
  if (child_id < 0) return MakeError(errno, "cannot fork");
  if (child_id == 0) RunNotifierProcess(sockets[1], device, *deadlines, absolute(mount_point));
  close(sockets[1]);
  return std::unique_ptr<Notifier>(new Notifier(child_id, sockets[0], device, std::move(deadlines)));
}

Notifier::~Notifier() {
  if (device_ >= 0) close(device_);
  close(socket_);
  waitpid(child_id_, nullptr, 0);
}

Result<std::unique_ptr<DescriptorWatch>> Notifier::Attach(EventLoop& loop, int device) {
  if (ioctl(device_, FUSE_DEV_IOC_CLONE, &device) != 0) return MakeError(errno, "cannot clone /dev/fuse");
  close(std::exchange(device_, -1));
  scheduler_ = &loop;
  return loop.WatchReadable(socket_, [this, &loop] {
    if (ReceiveCompletions() || !state_) return;
    FailNotifications(MakeError(ECHILD, "the notification process {} has exited", child_id_));
    loop.Stop();
  });
}

Result<> Notifier::Stop() {
  const Result<> previous_state = state_;
  FailNotifications(MakeError(ENOTCONN, "the mount is stopping"));
  return previous_state;
}

void Notifier::Disconnect() const { shutdown(socket_, SHUT_WR); }

Task<Result<>> Notifier::Send(Notification notification, std::string path) {
  notification.id = ++last_id_;
  const std::string message =
      std::string(reinterpret_cast<const char*>(&notification), sizeof(notification)) + path;
  while (state_ && send(socket_, message.data(), message.size(), MSG_NOSIGNAL) < 0)
    co_await scheduler_->Sleep(1ms);
  Completion completion{Signal(*scheduler_)};
  completions_[notification.id] = &completion;
  const absl::Cleanup erase_completion = [&] { completions_.erase(notification.id); };
  if (state_) co_await completion.signal.Wait();
  co_return state_ ? MakeResult(completion.error_code) : state_;
}

bool Notifier::TryPost(const Notification& notification) const {
  return send(socket_, &notification, sizeof(notification), MSG_NOSIGNAL) > 0;
}

bool Notifier::HasThread(pid_t thread_id) const {
  return !completions_.empty() && thread_id != 0 && tgkill(child_id_, thread_id, 0) == 0;
}

bool Notifier::ReceiveCompletions() {
  NotificationResult result;
  ssize_t size = 0;
  while ((size = recv(socket_, &result, sizeof(result), 0)) > 0) {
    const auto completion = completions_.find(result.id);
    if (completion == completions_.end()) continue;
    completion->second->error_code = static_cast<int>(result.error_code);
    completion->second->signal.NotifyAll();
  }
  return size < 0 && errno == EAGAIN;
}

void Notifier::FailNotifications(Result<> error) {
  state_ = std::move(error);
  for (const auto& [id, completion] : completions_) completion->signal.NotifyAll();
}

}  // namespace mendfs::fuse
