// The credentials and the error reply of a request.
#include "fuse/request.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace mendfs::fuse {
namespace {

constexpr Duration kErrorLogInterval = 1s;
// Far more than the time between two requests of one system call.
constexpr Duration kThreadHistoryLifetime = 1min;

std::string_view MakeThreadKey(const pid_t& thread_id) {
  return {reinterpret_cast<const char*>(&thread_id), sizeof(thread_id)};
}

// Returns no groups if the caller is not visible in /proc, which can only deny access.
std::vector<gid_t> ReadSupplementaryGroups(fuse_req_t handle) {
  constexpr int kUsualGroupCount = 64;
  std::vector<gid_t> groups(kUsualGroupCount);
  int group_count = fuse_req_getgroups(handle, kUsualGroupCount, groups.data());
  if (group_count > kUsualGroupCount) {
    groups.resize(group_count);
    group_count = std::min(group_count, fuse_req_getgroups(handle, group_count, groups.data()));
  }
  groups.resize(std::max(group_count, 0));
  return groups;
}

}  // namespace

Request::Request(Adapter& adapter, fuse_req_t handle)
    : adapter(adapter),
      session(adapter.session),
      handle(handle),
      credentials{.user_id = fuse_req_ctx(handle)->uid,
                  .group_id = fuse_req_ctx(handle)->gid,
                  .has_supplementary_group = [this](uint32_t id) { return HasSupplementaryGroup(id); }} {
  if (ThreadHistory* history = adapter.threads.Find(MakeThreadKey(GetThreadId())))
    created_file = std::exchange(history->created_file, std::nullopt);
}

ThreadHistory& Request::GetThreadHistory() const {
  const TimePoint now = adapter.scheduler.GetTime();
  adapter.threads.Evict(now, kThreadHistoryLifetime, SIZE_MAX, kEvictionsPerUse);
  return adapter.threads.Touch(MakeThreadKey(GetThreadId()), now);
}

void Request::LogError(const Error& error) const {
  if ((error.code == EIO || error.code == EROFS) &&
      adapter.scheduler.GetTime() >= adapter.next_error_log_time) {
    adapter.next_error_log_time = adapter.scheduler.GetTime() + kErrorLogInterval;
    spdlog::warn("a request of process {} failed: {}", fuse_req_ctx(handle)->pid, FormatError(error));
  }
}

void Request::ReplyError(const Error& error, RequestKind kind, fuse_ino_t node_id) const {
  LogError(error);
  int code = error.code;
  if (code == EROFS && kind == RequestKind::kRead) code = EIO;
  // A path that starts in a removed directory cannot be resolved again.
  if (code == ESTALE && GetNode(node_id).directory_attributes != nullptr) code = ENOENT;
  fuse_reply_err(handle, code);
}

Result<> Request::ReplyEmpty(const Result<>& result) const {
  if (result) fuse_reply_err(handle, 0);
  return result;
}

bool Request::HasSupplementaryGroup(uint32_t group_id) {
  if (!supplementary_groups_) supplementary_groups_ = ReadSupplementaryGroups(handle);
  return std::ranges::find(*supplementary_groups_, group_id) != supplementary_groups_->end();
}

}  // namespace mendfs::fuse
