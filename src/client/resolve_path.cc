// Path resolution for callers that have no kernel to do it.
#include <algorithm>
#include <ranges>

#include "client/operations.h"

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

}  // namespace

Task<Result<Location>> ResolvePath(Session& session, const Credentials& credentials, std::string_view path,
                                   bool follows_last) {
  if (path.empty()) co_return MakeError(ENOENT, "the path is empty");
  if (path.size() > kMaxPathBytes) {
    co_return MakeError(ENAMETOOLONG, "the path has {} bytes, and the limit is {}", path.size(),
                        kMaxPathBytes);
  }
  std::vector<std::string> names;
  PushComponents(names, path);
  Location location{kRootId};
  for (int symlink_count = 0; !names.empty();) {
    location.name = std::move(names.back());
    names.pop_back();
    if (names.empty() && !follows_last) co_return location;
    const Result<DirectoryEntry> entry = co_await LookUpEntry(session, credentials, location);
    if (names.empty() && (entry ? !S_ISLNK(entry->type) : entry.error().code == ENOENT)) co_return location;
    CO_RETURN_IF_ERROR(entry);
    if (S_ISLNK(entry->type)) {
      if (++symlink_count > kMaxSymlinkCount) co_return MakeError(ELOOP);
      CO_ASSIGN_OR_RETURN(const std::string target, co_await ReadSymlink(session, entry->file_id));
      if (target.starts_with('/')) location.directory_id = kRootId;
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

}  // namespace mendfs
