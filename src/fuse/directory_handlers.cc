// Requests that list a directory.
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "client/operations.h"
#include "fuse/handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// A seek within this many entries is exact. One further back lists again from the start and counts entries.
constexpr size_t kMaxWindowEntries = 16384;
constexpr uint64_t kDotEntryCount = 2;

Task<Result<>> RestartListing(Session& session, FileId directory_id, OpenDirectory& directory) {
  const Location location{directory_id, ".."};
  CO_ASSIGN_OR_RETURN(DirectoryEntry parent, co_await LookUpEntry(session, {}, location));
  directory = {.keep_open = std::move(directory.keep_open),
               .window = {{".", directory_id, S_IFDIR}, {"..", parent.file_id, S_IFDIR}}};
  co_return {};
}

// Moves the window until it holds the entry at `offset`, or the listing ends.
Task<Result<>> SeekListing(Session& session, FileId directory_id, OpenDirectory& directory, uint64_t offset) {
  if (offset == 0 || offset < directory.window_offset || directory.window.empty()) {
    CO_RETURN_IF_ERROR(co_await RestartListing(session, directory_id, directory));
  }
  // "." and ".." alone do not end the loop, which saves a request for each small directory.
  while (!directory.is_complete &&
         std::max(offset, kDotEntryCount) >= directory.window_offset + directory.window.size()) {
    for (; directory.window.size() > kMaxWindowEntries; ++directory.window_offset)
      directory.window.pop_front();
    DirectoryCursor cursor = directory.cursor;
    CO_ASSIGN_OR_RETURN(auto entries, co_await ReadDirectory(session, directory_id, cursor));
    directory.cursor = std::move(cursor);
    directory.is_complete = entries.empty();
    std::ranges::move(entries, std::back_inserter(directory.window));
  }
  co_return {};
}

// The kernel sends one request at a time for each open directory.
Task<Result<>> HandleReaddir(Request& request, fuse_ino_t node_id, size_t capacity, off_t offset,
                             FileInfo info) {
  OpenDirectory& directory = request.adapter.open_directories.Get(info->fh);
  CO_RETURN_IF_ERROR(co_await SeekListing(request.session, request.GetFileId(node_id), directory, offset));
  std::string reply(capacity, '\0');
  size_t size = 0;
  for (uint64_t index = offset - directory.window_offset; index < directory.window.size(); ++index) {
    const DirectoryEntry& entry = directory.window[index];
    struct stat status = {};
    status.st_ino = entry.file_id;
    status.st_mode = entry.type;
    // Returns the entry's size even if it does not fit, and then writes nothing.
    const size_t entry_size = fuse_add_direntry(request.handle, &reply[size], capacity - size,
                                                entry.name.c_str(), &status, ++offset);
    if (entry_size > capacity - size) break;
    size += entry_size;
  }
  fuse_reply_buf(request.handle, reply.data(), size);
  co_return {};
}

Task<Result<>> HandleOpendir(Request& request, fuse_ino_t node_id, FileInfo info) {
  const FileId directory_id = request.GetFileId(node_id);
  CO_RETURN_IF_ERROR(co_await CheckAccess(request.session, request.credentials, directory_id, R_OK));
  CO_RETURN_IF_ERROR(request.session.open_files.CheckLimit());
  info->fh = request.adapter.open_directories.Add(
      {.keep_open = request.session.KeepOpen(directory_id, ReportMode::kDeferred)});
  if (fuse_reply_open(request.handle, &*info) != 0) request.adapter.open_directories.Remove(info->fh);
  co_return {};
}

Task<Result<>> HandleReleasedir(Request& request, fuse_ino_t /*node_id*/, FileInfo info) {
  request.adapter.open_directories.Remove(info->fh);
  co_return request.ReplyEmpty({});
}

}  // namespace

void AddDirectoryHandlers(fuse_lowlevel_ops& operations) {
  operations.opendir = DispatchRequest<HandleOpendir, RequestKind::kRead>;
  operations.readdir = DispatchRequest<HandleReaddir, RequestKind::kRead>;
  operations.releasedir = DispatchRequest<HandleReleasedir, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
