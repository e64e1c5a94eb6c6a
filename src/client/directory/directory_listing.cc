#include "client/directory/directory_listing.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <boost/endian/conversion.hpp>
#include <climits>
#include <tuple>
#include <utility>

#include "client/directory/read_directory.h"

namespace mendfs {
namespace {

// The offset of a name is kFirstOffset plus 62 bits: its shard, bits of its SHA-256, and 8 zero bits.
// "." has the offset 0, and ".." has 1. The names with one offset are a group. An offset within a group has a
// selector in those 8 bits, and stands for the names whose selector bit with that index is set.
constexpr unsigned kOffsetBitCount = 62;
constexpr uint64_t kSelectorCount = 256;
constexpr uint64_t kFirstOffset = kSelectorCount;
constexpr uint64_t kEndOffset = kFirstOffset + (uint64_t{1} << kOffsetBitCount);

// A load is large if it takes more than this fraction of the budget.
constexpr size_t kSmallLoadsPerBudget = 256;
constexpr size_t kMaxLargeLoadCount = 2;
constexpr Duration kSlotPollInterval = 100ms;
// The prefetcher learns of this many entries beyond those that were read.
constexpr size_t kPrefetchLeadCount = 1024;

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

Digest ComputeDigest(std::string_view bytes) {
  Digest digest{};
  MENDFS_CHECK(SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data()) !=
               nullptr);
  return digest;
}

uint64_t ClearSelector(uint64_t offset) { return offset & ~(kSelectorCount - 1); }

// Independent of the bits in the name's offset.
std::bitset<kSelectorCount> ComputeSelectorBits(const std::string& name) {
  const Digest digest = ComputeDigest(name + '/');
  std::bitset<kSelectorCount> bits;
  for (size_t index = 1; index < kSelectorCount; ++index)
    bits[index] = ((digest[index / CHAR_BIT] >> (index % CHAR_BIT)) & 1U) != 0;
  return bits;
}

// Whether a read at `offset` returns the item. REQUIRES: the item is not in an earlier group.
bool IsPending(const auto& item, uint64_t offset) {
  return item.offset >= offset || ComputeSelectorBits(item.entry.name)[offset - item.offset];
}

// Returns the offset that follows items[index] in a read at `read_offset`. It selects exactly the names of
// the group that the read has yet to return, whichever of them are removed later.
Result<uint64_t> ComputeNextOffset(const auto& items, size_t index, uint64_t read_offset) {
  const uint64_t group_offset = items[index].offset;
  const auto is_in_group = [&](size_t other) {
    return other < items.size() && items[other].offset == group_offset;
  };
  const auto is_remaining = [&](size_t other) {
    return other > index && IsPending(items[other], read_offset);
  };
  size_t other = index + 1;
  while (is_in_group(other) && !is_remaining(other)) ++other;
  if (!is_in_group(other)) return group_offset + kSelectorCount;
  auto selectors = ~std::bitset<kSelectorCount>();
  while (other > 0 && is_in_group(other - 1)) --other;
  for (; is_in_group(other); ++other) {
    const auto bits = ComputeSelectorBits(items[other].entry.name);
    selectors &= is_remaining(other) ? bits : ~bits;
  }
  for (size_t selector = 1; selector < kSelectorCount; ++selector) {
    if (selectors[selector]) return group_offset + selector;
  }
  return MakeError(EOVERFLOW, "too many names have the offset {:x}", group_offset);
}

uint64_t GetOffsetsPerShard(FileId directory_id) {
  return (kEndOffset - kFirstOffset) / GetShardCount(directory_id);
}

uint64_t ComputeOffset(FileId directory_id, std::string_view name) {
  // A user can choose any number of names with one HashBytes, which selects the shard.
  const Digest digest = ComputeDigest(name);
  const uint64_t offsets_per_shard = GetOffsetsPerShard(directory_id);
  const uint64_t shard_index = HashBytes(name) % GetShardCount(directory_id);
  return kFirstOffset + (shard_index * offsets_per_shard) +
         ClearSelector(boost::endian::load_big_u64(digest.data()) % offsets_per_shard);
}

size_t CountBytes(const auto& item) { return sizeof(item) + item.entry.name.capacity(); }

size_t CountTotalBytes(const auto& items) {
  size_t byte_count = 0;
  for (const auto& item : items) byte_count += CountBytes(item);
  return byte_count;
}

}  // namespace

void ListingBudget::ShrinkCaches() {
  if (cached_bytes_ <= max_bytes_) return;
  // The margin spreads the cost of these passes over many loads.
  for (size_t share_bytes = max_bytes_ / 2; cached_bytes_ > max_bytes_ / 4 * 3; share_bytes /= 2) {
    for (DirectoryListing& listing : listings_) listing.ShrinkBatch(share_bytes);
  }
}

void DirectoryListing::Batch::Truncate(size_t max_bytes) {
  while (byte_count > max_bytes) {
    const auto pivot = items.begin() + static_cast<ptrdiff_t>(items.size() * 3 / 4);
    std::ranges::nth_element(items, pivot, {}, &Item::offset);
    if (pivot->offset == std::ranges::min_element(items, {}, &Item::offset)->offset) return;
    end = pivot->offset;
    std::erase_if(items, [this](const Item& item) { return item.offset >= end; });
    byte_count = CountTotalBytes(items);
  }
}

void DirectoryListing::Batch::Finish() {
  items.shrink_to_fit();
  std::ranges::sort(items, {}, [](const Item& item) { return std::tie(item.offset, item.entry.name); });
}

DirectoryListing::DirectoryListing(Session& session, ListingBudget& budget, FileId directory_id)
    : session_(session), budget_(budget), directory_id_(directory_id) {
  budget.listings_.push_back(*this);
}

void DirectoryListing::ReplaceBatch(Batch batch) {
  budget_.cached_bytes_ = budget_.cached_bytes_ - batch_.byte_count + batch.byte_count;
  batch_ = std::move(batch);
}

// Keeps the entries that a sequential reader needs next.
void DirectoryListing::ShrinkBatch(size_t max_bytes) {
  if (batch_.byte_count <= max_bytes) return;
  Batch kept{.begin = std::clamp(ClearSelector(read_offset_), batch_.begin, batch_.end), .end = batch_.end};
  auto item = std::ranges::lower_bound(batch_.items, kept.begin, {}, &Item::offset);
  for (; item != batch_.items.end() && kept.byte_count + CountBytes(*item) <= max_bytes; ++item) {
    kept.byte_count += CountBytes(*item);
    kept.items.push_back(std::move(*item));
  }
  if (item != batch_.items.end()) kept.end = item->offset;
  // A batch has whole groups.
  for (; !kept.items.empty() && kept.items.back().offset == kept.end; kept.items.pop_back())
    kept.byte_count -= CountBytes(kept.items.back());
  kept.items.shrink_to_fit();
  ReplaceBatch(std::move(kept));
}

// A load that waits for a quorum takes no slot, so the others meet that outage themselves, or go on.
Task<> DirectoryListing::WaitForLoadSlot(uint32_t shard_index) {
  large_load_.set = &session_.cluster.GetSetOfKey(MakeGuardKey(directory_id_, shard_index));
  const auto is_running = [](const LargeLoad& load) { return load.set->HasQuorum(); };
  IntrusiveList<LargeLoad>& loads = budget_.large_loads_;
  while (std::cmp_greater_equal(std::count_if(loads.begin(), loads.iterator_to(large_load_), is_running),
                                kMaxLargeLoadCount))
    co_await budget_.load_finished_.Wait(session_.scheduler.GetTime() + kSlotPollInterval);
}

// A shard is stored in the order of its names, so any range of its offsets needs a scan of all of it.
Task<Result<bool>> DirectoryListing::ScanShards(Batch& batch, size_t max_bytes, bool may_truncate) {
  const uint64_t offsets_per_shard = GetOffsetsPerShard(directory_id_);
  DirectoryCursor cursor{
      .shard_index = static_cast<uint32_t>((batch.begin - kFirstOffset) / offsets_per_shard),
      .is_large = has_large_shards_};
  const auto get_scanned_end = [&] { return kFirstOffset + (cursor.shard_index * offsets_per_shard); };
  while (get_scanned_end() < batch.end && (batch.items.empty() || !cursor.next_name.empty())) {
    if (may_truncate) co_await WaitForLoadSlot(cursor.shard_index);
    CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                        co_await ReadDirectoryPage(session_, directory_id_, cursor, /*needs_inodes=*/false));
    for (DirectoryEntry& entry : entries) {
      const uint64_t offset = ComputeOffset(directory_id_, entry.name);
      if (offset < batch.begin || offset >= batch.end) continue;
      batch.byte_count += CountBytes(batch.items.emplace_back(offset, std::move(entry)));
    }
    if (batch.byte_count > max_bytes && !may_truncate) co_return false;
    batch.Truncate(max_bytes);
  }
  has_large_shards_ = cursor.is_large;
  batch.end = std::min(batch.end, get_scanned_end());
  co_return true;
}

Task<Result<>> DirectoryListing::LoadBatch(uint64_t offset) {
  ReplaceBatch({});
  const Batch empty_batch{.begin = ClearSelector(offset), .end = kEndOffset};
  Batch batch = empty_batch;
  if (!has_large_batches_) {
    CO_ASSIGN_OR_RETURN(const bool is_complete,
                        co_await ScanShards(batch, budget_.max_bytes_ / kSmallLoadsPerBudget, false));
    has_large_batches_ = !is_complete;
  }
  if (has_large_batches_) {
    batch = Batch(empty_batch);  // Frees the items before the wait.
    budget_.large_loads_.push_back(large_load_);
    const absl::Cleanup finish_load = [this] {
      large_load_.unlink();
      budget_.load_finished_.NotifyAll();
    };
    CO_RETURN_IF_ERROR(co_await ScanShards(batch, budget_.max_bytes_ / kMaxLargeLoadCount, true));
  }
  batch.Finish();
  ReplaceBatch(std::move(batch));
  co_return {};
}

void DirectoryListing::RecordForPrefetch(size_t begin_index, size_t end_index) {
  std::vector<DirectoryEntry> entries;
  const bool is_first_page = prefetch_offset_ == 0;
  end_index = std::min(end_index + kPrefetchLeadCount, batch_.items.size());
  for (const Item& item : std::span(batch_.items).subspan(begin_index, end_index - begin_index)) {
    if (item.offset < prefetch_offset_) continue;
    entries.push_back(item.entry);
    prefetch_offset_ = item.offset + 1;
  }
  if (!entries.empty()) session_.listing_prefetcher.RecordListing(directory_id_, entries, is_first_page);
}

Task<Result<>> DirectoryListing::Read(uint64_t offset, EntryVisitor visit) {
  if (offset == 0) {
    ReplaceBatch({});
    prefetch_offset_ = 0;
    if (!visit({".", directory_id_, S_IFDIR}, 1)) co_return {};
  }
  if (offset <= 1) {
    const Location location{directory_id_, ".."};
    CO_ASSIGN_OR_RETURN(const DirectoryEntry parent, co_await LookUpEntry(session_, {}, location));
    if (!visit(parent, kFirstOffset)) co_return {};
  }
  for (read_offset_ = std::max(offset, kFirstOffset); read_offset_ < kEndOffset; read_offset_ = batch_.end) {
    if (read_offset_ < batch_.begin || read_offset_ >= batch_.end)
      CO_RETURN_IF_ERROR(co_await LoadBatch(read_offset_));
    const std::vector<Item>& items = batch_.items;
    size_t begin_index =
        std::ranges::lower_bound(items, ClearSelector(read_offset_), {}, &Item::offset) - items.begin();
    while (begin_index < items.size() && !IsPending(items[begin_index], read_offset_)) ++begin_index;
    if (begin_index == items.size()) continue;
    size_t index = begin_index;
    for (; index < items.size(); ++index) {
      if (!IsPending(items[index], read_offset_)) continue;
      CO_ASSIGN_OR_RETURN(const uint64_t next_offset, ComputeNextOffset(items, index, read_offset_));
      if (!visit(items[index].entry, next_offset)) break;
    }
    RecordForPrefetch(begin_index, index);
    break;
  }
  budget_.ShrinkCaches();
  co_return {};
}

}  // namespace mendfs
