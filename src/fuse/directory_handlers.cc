// Requests that list a directory.
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>
#include <vector>

#include "client/operations.h"
#include "fuse/conversions.h"
#include "fuse/handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// A seek within this many entries is exact. One further back lists again from the start and counts entries.
constexpr size_t kMaxWindowEntries = 16384;
constexpr uint64_t kDotEntryCount = 2;
constexpr size_t kMaxConcurrentAttributeReads = 64;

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

// Writes the entry if it fits in `capacity`, and returns its size in any case.
using EntryEncoder = size_t (*)(fuse_req_t handle, char* output, size_t capacity, const char* name,
                                const fuse_entry_param* entry, off_t next_offset);

size_t EncodePlainEntry(fuse_req_t handle, char* output, size_t capacity, const char* name,
                        const fuse_entry_param* entry, off_t next_offset) {
  return fuse_add_direntry(handle, output, capacity, name, &entry->attr, next_offset);
}

struct ListedEntry {
  std::string name;
  // With a zero node id, the kernel uses only the inode number and the type.
  fuse_entry_param parameters = {};
};

// Returns the entries from `offset` on that fit in `capacity` bytes.
std::vector<ListedEntry> SelectEntries(const Request& request, const OpenDirectory& directory,
                                       uint64_t offset, size_t capacity, EntryEncoder encode_entry) {
  std::vector<ListedEntry> selected;
  for (uint64_t index = offset - directory.window_offset; index < directory.window.size(); ++index) {
    const DirectoryEntry& entry = directory.window[index];
    ListedEntry listed{entry.name};
    listed.parameters.attr.st_ino = entry.file_id;
    listed.parameters.attr.st_mode = entry.type;
    const size_t size = encode_entry(request.handle, nullptr, 0, entry.name.c_str(), &listed.parameters, 0);
    if (size > capacity) break;
    capacity -= size;
    selected.push_back(std::move(listed));
  }
  return selected;
}

// After a failure the entry is listed without attributes, and the kernel looks it up if they are needed.
Task<> AddAttributes(Session& session, ListedEntry& entry) {
  const auto attributes = co_await GetAttributes(session, entry.parameters.attr.st_ino);
  if (attributes) entry.parameters = ConvertToEntry(*attributes);
}

Task<> AddAllAttributes(Adapter& adapter, std::vector<ListedEntry>& entries) {
  TaskGroup reads(adapter.scheduler);
  for (ListedEntry& entry : entries) {
    if (S_ISDIR(entry.parameters.attr.st_mode)) continue;  // Only a lookup assigns its node id.
    co_await reads.WaitUntilBelow(kMaxConcurrentAttributeReads);
    reads.Spawn(AddAttributes(adapter.session, entry));
  }
  co_await reads.WaitForAll();
}

// The kernel sends one request at a time for each open directory.
template <bool IncludesAttributes>
Task<Result<>> HandleReaddir(Request& request, fuse_ino_t node_id, size_t capacity, off_t offset,
                             FileInfo info) {
  const EntryEncoder encode_entry = IncludesAttributes ? fuse_add_direntry_plus : EncodePlainEntry;
  OpenDirectory& directory = request.adapter.open_directories.Get(info->fh);
  CO_RETURN_IF_ERROR(co_await SeekListing(request.session, request.GetFileId(node_id), directory, offset));
  std::vector<ListedEntry> entries = SelectEntries(request, directory, offset, capacity, encode_entry);
  if (IncludesAttributes) co_await AddAllAttributes(request.adapter, entries);

  std::string reply(capacity, '\0');
  size_t size = 0;
  for (const ListedEntry& entry : entries) {
    size += encode_entry(request.handle, &reply[size], capacity - size, entry.name.c_str(), &entry.parameters,
                         ++offset);
  }
  fuse_reply_buf(request.handle, reply.data(), size);
  co_return {};
}

Task<Result<>> HandleOpendir(Request& request, fuse_ino_t node_id, FileInfo info) {
  const FileId directory_id = request.GetFileId(node_id);
  CO_RETURN_IF_ERROR(co_await CheckAccess(request.session, request.credentials, directory_id, R_OK));
  info->fh = request.adapter.open_directories.Add({.keep_open = request.session.KeepOpen(directory_id)});
  if (fuse_reply_open(request.handle, &*info) != 0) request.adapter.open_directories.Remove(info->fh);
  co_return {};
}

Task<Result<>> HandleReleasedir(Request& request, fuse_ino_t /*node_id*/, FileInfo info) {
  request.adapter.open_directories.Remove(info->fh);
  co_return request.ReplyEmpty({});
}

}  // namespace

void AddDirectoryHandlers(fuse_lowlevel_ops& operations, bool uses_readdirplus) {
  operations.opendir = DispatchRequest<HandleOpendir, RequestKind::kRead>;
  operations.readdir = DispatchRequest<HandleReaddir<false>, RequestKind::kRead>;
  if (uses_readdirplus) operations.readdirplus = DispatchRequest<HandleReaddir<true>, RequestKind::kRead>;
  operations.releasedir = DispatchRequest<HandleReleasedir, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
