#include "fuse/page_cache/page_merges.h"

#include <algorithm>

#include "client/data/read_cache.h"
#include "fuse/page_cache/page_access.h"
#include "fuse/page_cache/page_hashes.h"
#include "rpc/call.h"

namespace mendfs::fuse {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{64} << 20U;

PageHash CopyBasePage(std::string_view page) {
  PageHash hash = HashPage(page);
  if (!hash.bytes) hash.bytes = Buffer::Copy(page);
  return hash;
}

// Returns the first run of unsaved pages without a base from `min_offset` on. It is empty if there is none.
ByteRange FindRunWithoutBases(const WriterState& writers, uint64_t min_offset) {
  ByteRange run{0, 0};
  for (auto page = writers.unsaved_pages.lower_bound(min_offset / GetPageBytes());
       page != writers.unsaved_pages.end() && run.end - run.begin < kMaxAtomicBytes; ++page) {
    if (writers.cached_pages.at(page->first).hash.bytes) continue;
    const uint64_t offset = page->first * GetPageBytes();
    if (run.end == 0) run = {offset, offset};
    if (offset != run.end) break;
    run.end += GetPageBytes();
  }
  return run;
}

// The hashes show whether the replica's value has the bases, so it need not be chosen.
Task<> LoadBasesFromReplica(Adapter& adapter, NodeId node_id, WriterState& writers, size_t replica_index,
                            TimePoint timeout_time) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  const Key key = MakeInodeKey(file_id);
  const Outcome<ReadReply> reply = co_await CallReplica(GetSetOfNode(adapter, node_id), replica_index,
                                                        ReadRequest{.key = key}, timeout_time, true);
  if (!reply) co_return;
  const Snapshot snapshot{reply->record.version, DecodeValue(key, reply->record.value).value_or(Value())};
  const Inode* inode = snapshot.value.FindInode();
  for (ByteRange run = FindRunWithoutBases(writers, 0);
       inode != nullptr && run.begin < std::min(run.end, inode->size) &&
       adapter.scheduler.GetTime() < timeout_time;
       run = FindRunWithoutBases(writers, run.end)) {
    const Result<Buffer> bytes =
        co_await FetchRange(adapter.session, file_id, snapshot, {run.begin, std::min(run.end, inode->size)});
    for (size_t begin = 0; bytes && begin < bytes->GetSize(); begin += GetPageBytes()) {
      const auto cached = writers.cached_pages.find((run.begin + begin) / GetPageBytes());
      if (cached == writers.cached_pages.end()) continue;
      const PageHash base =
          CopyBasePage(GetPage(bytes->GetView(), begin).substr(0, cached->second.hash.length));
      if (base == cached->second.hash) cached->second.hash = base;
    }
  }
}

}  // namespace

PageHash RetainPage(const Adapter& adapter, std::string_view page) {
  PageHash hash = HashPage(page);
  if (hash.bytes || adapter.retained_page_token.use_count() * GetPageBytes() > kMaxRetainedBytes) return hash;
  hash.bytes = Buffer::Copy(page);
  hash.token = adapter.retained_page_token;
  return hash;
}

// A linearizable read may have to complete the other mount's change, which waits for this function.
Task<> LoadBasePages(Adapter& adapter, NodeId node_id, TimePoint timeout_time) {
  const std::shared_ptr<WriterState> writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr) co_return;
  ReplicaSet& set = GetSetOfNode(adapter, node_id);
  for (const size_t replica_index : set.OrderReplicas(adapter.session.proposer.GetId())) {
    if (FindRunWithoutBases(*writers, 0).end == 0 || !set.HasQuorum()) break;
    co_await LoadBasesFromReplica(adapter, node_id, *writers, replica_index, timeout_time);
  }
}

std::optional<MergedStores> MergeStores(const PageHash& base, const UnsavedPage& page,
                                        std::string_view stored_page) {
  if (!base.bytes) return std::nullopt;
  std::string base_page(base.bytes->GetView());
  base_page.resize(std::max(base.length, page.bytes.GetSize()));
  const std::string written_page = MergePage(base_page, page);
  MergedStores merged{std::string(stored_page), CopyBasePage(written_page)};
  for (size_t offset = 0; offset < written_page.size(); ++offset) {
    if (written_page[offset] == base_page[offset]) continue;
    const bool is_stored = offset < stored_page.size();
    if (is_stored && stored_page[offset] == base_page[offset]) {
      merged.bytes[offset] = written_page[offset];
    } else if (!is_stored || stored_page[offset] != written_page[offset] || page.attempted_hashes.empty()) {
      // An equal byte counts too: two mounts may have incremented it.
      merged.has_overwritten_store = true;
    }
  }
  return merged;
}

Error MakePageConflictError(uint64_t index) {
  return MakeError(EIO, "another mount has changed stored bytes of the mapped page at offset {}",
                   index * GetPageBytes())
      .value();
}

}  // namespace mendfs::fuse
