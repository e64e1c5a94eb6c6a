// Requests that list a directory.
#include <unistd.h>

#include <memory>
#include <string>

#include "client/operations.h"
#include "fuse/handlers/handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// The kernel sends one request at a time for each open directory.
Task<Result<>> HandleReaddir(Request& request, fuse_ino_t node_id, size_t capacity, off_t offset,
                             FileInfo info) {
  std::unique_ptr<DirectoryListing>& listing = request.adapter.open_directories.Get(info->fh).listing;
  if (listing == nullptr) {
    listing = std::make_unique<DirectoryListing>(request.session, request.adapter.listing_budget,
                                                 request.GetFileId(node_id));
  }
  std::string reply(capacity, '\0');
  size_t size = 0;
  const auto add_entry = [&](const DirectoryEntry& entry, uint64_t next_offset) {
    struct stat status = {};
    status.st_ino = entry.file_id;
    status.st_mode = entry.type;
    // Returns the entry's size even if it does not fit, and then writes nothing.
    const size_t entry_size = fuse_add_direntry(request.handle, &reply[size], capacity - size,
                                                entry.name.c_str(), &status, static_cast<off_t>(next_offset));
    if (entry_size > capacity - size) return false;
    size += entry_size;
    return true;
  };
  CO_RETURN_IF_ERROR(co_await listing->Read(offset, add_entry));
  fuse_reply_buf(request.handle, reply.data(), size);
  co_return {};
}

Task<Result<>> HandleOpendir(Request& request, fuse_ino_t node_id, FileInfo info) {
  const FileId directory_id = request.GetFileId(node_id);
  // A reload of a file's attributes opens the mount point, and must not depend on the root's set.
  if (!request.adapter.notifier.HasThread(request.GetThreadId())) {
    CO_RETURN_IF_ERROR(co_await CheckAccess(request.session, request.credentials, directory_id, R_OK));
    co_await request.adapter.leases.RefreshDirectory(directory_id);
  }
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
