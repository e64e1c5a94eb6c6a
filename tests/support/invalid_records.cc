#include "support/invalid_records.h"

#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr OperationId kId{1, 1};
constexpr BlobId kBlob{{.sequence = 1}, 0, 55};

std::vector<Page> MakePages(size_t count) {
  std::vector<Page> pages;
  pages.reserve(count);
  for (uint64_t offset = 0; offset < count; ++offset) pages.push_back({offset, kBlob, 1});
  return pages;
}

std::vector<RangeLock> MakeLocks(size_t count) {
  std::vector<RangeLock> locks;
  locks.reserve(count);
  for (uint64_t index = 0; index < count; ++index)
    locks.push_back({LockMode::kShared, {2 * index, (2 * index) + 1}});
  return locks;
}

// Repeats field 127.
UnknownFields MakeUnknownFields(size_t exceeded_size) {
  std::string bytes;
  while (bytes.size() <= exceeded_size) bytes += "\xf8\x07\x01";
  return UnknownFields(bytes);
}

std::vector<std::pair<std::string_view, Inode>> MakeInvalidInodes() {
  const Extent hole{{0, 1}};
  const RangeLock lock{LockMode::kShared};
  return {
      {"file type", {.mode = ACCESSPERMS}},
      {"file type", {.mode = S_IFREG | 1U << 20U}},
      {"as its size", {.mode = S_IFREG, .size = UINT64_MAX}},
      {"as its size", {.mode = S_IFIFO, .size = 1}},
      {"links", {.mode = S_IFREG, .link_ids = {kMaxLinkCount + 1, kId}}},
      {"not a regular file", {.mode = S_IFIFO, .extent_map = {.edits = {hole}}}},
      {"unmerged edits", {.mode = S_IFREG, .extent_map = {.edits = {kMaxEditCount + 1, hole}}}},
      {"pages", {.mode = S_IFREG, .extent_map = {MakePages(kMaxPageCount + 1)}}},
      {"the page for", {.mode = S_IFREG, .size = 9, .extent_map = {{{0, kBlob}, {0, kBlob}}}}},
      {"the page for", {.mode = S_IFREG, .size = 9, .extent_map = {{{UINT64_MAX, kBlob}}}}},
      {"the page for", {.mode = S_IFREG, .size = 9, .extent_map = {{{0, {.size = UINT32_MAX}}}}}},
      {"the page for", {.mode = S_IFREG, .size = 9, .extent_map = {{{0, kBlob, UINT64_MAX}}}}},
      {"target is empty", {.mode = S_IFLNK}},
      {"target has", {.mode = S_IFLNK, .symlink_target = std::string(kMaxPathBytes + 1, 'x')}},
      {"null byte", {.mode = S_IFLNK, .symlink_target = std::string(1, '\0')}},
      {"not a symbolic link", {.mode = S_IFREG, .symlink_target = "x"}},
      {"attribute name", {.mode = S_IFREG, .extended_attributes = {{"security.capability"}}}},
      {"attributes take",
       {.mode = S_IFREG, .extended_attributes = {{"user.x", std::string(kMaxExtendedAttributeBytes, 'x')}}}},
      {"lock holders", {.mode = S_IFREG, .lock_holders = {kMaxLockHolderCount + 1, {.locks = {lock}}}}},
      {"locked ranges", {.mode = S_IFREG, .lock_holders = {{.locks = MakeLocks(kMaxLockedRangeCount + 1)}}}},
      {"unsorted", {.mode = S_IFREG, .lock_holders = {{.locks = {lock, lock}}}}},
      {"neither shared", {.mode = S_IFREG, .lock_holders = {{.locks = {{LockMode::kUnlocked}}}}}},
      {"unknown fields", {.mode = S_IFREG, .unknown_fields = MakeUnknownFields(kMaxUnknownFieldBytes)}},
      {"unknown fields",
       {.mode = S_IFREG, .extent_map = {.unknown_fields = MakeUnknownFields(kMaxUnknownFieldBytes)}}},
      {"unknown family", {.mode = S_IFREG, .lock_holders = {{.family = LockFamily{9}, .locks = {lock}}}}}};
}

Key MoveToOtherSlot(Key key) {
  key[0] = static_cast<char>(key[0] ^ 1);  // NOLINT(hicpp-signed-bitwise): keeps the set, up to 256 sets.
  return key;
}

}  // namespace

std::vector<InvalidRecord> MakeInvalidRecords(FileId directory_id, std::string_view name, FileId file_id) {
  const Key inode_key = MakeInodeKey(file_id);
  const Key entry_key = MakeEntryKey(directory_id, name);
  const Key guard_key = GetGuardKey(entry_key);
  const Key other_key = MakeEntryKey(file_id, "other");
  const Link link{file_id, kId, S_IFREG};
  const Inode inode{.mode = S_IFREG, .link_ids = {kId}};
  std::vector<InvalidRecord> records = {
      {"intent", guard_key, {Guard{}, Intent{kId, entry_key}}},
      {"intent", guard_key, {Guard{}, Intent{kId, entry_key, kId}}},
      {"intent", guard_key, {Guard{}, Intent{kId, other_key}}},
      {"intent", entry_key, {Entry{link}, Intent{kId, entry_key}}},
      {"intent", entry_key, {Entry{link}, Intent{kId, other_key, kId}}},
      {"intent", entry_key, {Entry{link}, Intent{kId, MakeEntryKey(directory_id, ".")}}},
      {"intent", inode_key, {inode, Intent{kId, guard_key}}},
      {"authors", entry_key, {.content = Entry{link}, .authors = {kMaxAuthorCount + 1, kId}}},
      {"file type", entry_key, {Entry{Link{file_id, kId, 0}}}},
      {"permission bits", entry_key, {Entry{Link{file_id, kId, S_IFREG | S_IRUSR}}}},
      {"differ in type", entry_key, {Entry{link, Creation{{.mode = S_IFIFO}}}}},
      {"has extents",
       entry_key,
       {Entry{link, Creation{{.mode = S_IFREG, .extent_map = {.edits = {{{9, 1}}}}}}}}},
      {"as its size", entry_key, {Entry{link, Creation{{.mode = S_IFREG, .size = UINT64_MAX}}}}},
      {"receipts", entry_key, {Entry{.link = link, .receipts = {kMaxReceiptCount + 1, {kId}}}}},
      {"intent keys", entry_key, {Entry{.link = link, .receipts = {{kId, 0, {3, inode_key}}}}}},
      {"intent key", entry_key, {Entry{.link = link, .receipts = {{kId, 0, {MoveToOtherSlot(inode_key)}}}}}},
      {"unknown fields",
       entry_key,
       {Entry{Link{.file_id = file_id,
                   .id = kId,
                   .type = S_IFREG,
                   .unknown_fields = MakeUnknownFields(kMaxUnknownElementFieldBytes)}}}},
      {"blocks of file ids", MakeAllocatorKey(0), {Counter{UINT64_MAX}}},
      {"its slot", MoveToOtherSlot(entry_key), {Entry{link}}},
      {"its slot", MoveToOtherSlot(guard_key), {Guard{}}},
      {"its slot", MoveToOtherSlot(inode_key), {inode}},
      {"its slot", MoveToOtherSlot(MakeAllocatorKey(0)), {Counter{}}},
      {"its slot", MoveToOtherSlot(MakeMoveLockKey()), {Counter{}}}};
  for (const std::string_view invalid_name : {std::string_view("."), {".."}, {"a/b"}, {"frame\0x", 7}})
    records.push_back({"its name", MakeEntryKey(directory_id, invalid_name), {Entry{link}}});
  for (auto& [violation, invalid_inode] : MakeInvalidInodes()) {
    invalid_inode.link_ids.push_back(kId);
    records.push_back({violation, inode_key, {std::move(invalid_inode)}});
  }
  return records;
}

Task<std::vector<Status>> SendAccept(Session& session, Key key, std::string encoded_value,
                                     size_t replica_count) {
  const AcceptRequest request{key, {{session.proposer.MakeBallot(key), 1}, std::move(encoded_value)}};
  std::vector<Status> statuses;
  for (size_t index = 0; index < replica_count; ++index) {
    const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.round_timeout;
    const auto outcome = co_await CallReplica(session.cluster.GetSetOfKey(key), index, request, deadline);
    statuses.push_back(outcome ? Status::kOk : outcome.error());
  }
  co_return statuses;
}

}  // namespace mendfs
