// Path resolution for callers that have no kernel to do it.
#include <algorithm>
#include <ranges>

#include "client/inodes.h"
#include "client/operations.h"
#include "client/stale_names.h"

namespace mendfs {
namespace {

constexpr int kMaxSymlinkCount = 40;

// `names` is a stack: its last element is the next component.
void PushComponents(std::vector<std::string>& names, std::string_view path) {
  const auto old_size = std::ssize(names);
  for (const auto component : std::views::split(path, '/')) {
    if (!component.empty()) names.emplace_back(component.begin(), component.end());
  }
  std::reverse(names.begin() + old_size, names.end());
}

// The rule of Linux's fs.protected_symlinks, which also applies only to the last component, and to root too.
Task<Result<>> CheckMayFollow(Session& session, const Credentials& credentials, const Location& location,
                              FileId link_id) {
  constexpr uint32_t kSharedBits = S_ISVTX | S_IWOTH;
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session, location.directory_id));
  if ((directory->mode & kSharedBits) != kSharedBits) co_return {};
  CO_ASSIGN_OR_RETURN(const InodePointer link, co_await ReadInode(session, link_id));
  if (link->user_id == credentials.user_id || link->user_id == directory->user_id) co_return {};
  co_return MakeError(EACCES, "{:?} is a symbolic link of user {} in a sticky, world-writable directory",
                      location.name, link->user_id);
}

Task<Result<Location>> WalkPath(Session& session, const Credentials& credentials, std::string_view path,
                                bool follows_last, bool& requires_directory) {
  requires_directory = path.ends_with('/');
  std::vector<std::string> names;
  PushComponents(names, path);
  Location location{kRootId};
  for (int symlink_count = 0; !names.empty();) {
    location.name = std::move(names.back());
    names.pop_back();
    if (names.empty() && !follows_last) co_return location;
    const Result<DirectoryEntry> entry = co_await LookUpEntry(session, credentials, location);
    if (names.empty() && (entry ? S_ISDIR(entry->type) || (!S_ISLNK(entry->type) && !requires_directory)
                                : entry.error().code == ENOENT))
      co_return location;
    CO_RETURN_IF_ERROR(entry);
    if (S_ISLNK(entry->type)) {
      if (++symlink_count > kMaxSymlinkCount) co_return MakeError(ELOOP);
      if (names.empty())
        CO_RETURN_IF_ERROR(co_await CheckMayFollow(session, credentials, location, entry->file_id));
      CO_ASSIGN_OR_RETURN(const std::string target, co_await ReadSymlink(session, entry->file_id));
      if (target.starts_with('/')) location.directory_id = kRootId;
      if (names.empty() && target.ends_with('/')) requires_directory = true;
      PushComponents(names, target);
    } else if (S_ISDIR(entry->type)) {
      location.directory_id = entry->file_id;
    } else {
      co_return MakeError(ENOTDIR, "{:?} is not a directory", location.name);
    }
  }
  location.name = ".";
  co_return location;
}

}  // namespace

Task<Result<Location>> ResolvePath(Session& session, const Credentials& credentials, std::string_view path,
                                   bool follows_last, bool* requires_directory) {
  if (path.empty()) co_return MakeError(ENOENT, "the path is empty");
  if (path.size() > kMaxPathBytes) {
    co_return MakeError(ENAMETOOLONG, "the path has {} bytes, and the limit is {}", path.size(),
                        kMaxPathBytes);
  }
  bool ends_with_slash = false;
  Result<Location> location = co_await RetryWhileStale(
      path, [&] { return WalkPath(session, credentials, path, follows_last, ends_with_slash); });
  if (requires_directory != nullptr) *requires_directory = ends_with_slash;
  co_return location;
}

}  // namespace mendfs
