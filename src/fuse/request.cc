// The credentials and the error reply of a request.
#include "fuse/request.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace mendfs::fuse {
namespace {

constexpr Duration kErrorLogInterval = 1s;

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
  if (auto created = adapter.created_files.extract(fuse_req_ctx(handle)->pid))
    created_file = created.mapped();
}

void Request::ReplyError(const Error& error, RequestKind kind) const {
  // The program sees only the errno, so the cause of a cluster failure goes to the log.
  if ((error.code == EIO || error.code == EROFS) &&
      adapter.scheduler.GetTime() >= adapter.next_error_log_time) {
    adapter.next_error_log_time = adapter.scheduler.GetTime() + kErrorLogInterval;
    spdlog::warn("a request of process {} failed: {}", fuse_req_ctx(handle)->pid, FormatError(error));
  }
  fuse_reply_err(handle, kind == RequestKind::kRead && error.code == EROFS ? EIO : error.code);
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
