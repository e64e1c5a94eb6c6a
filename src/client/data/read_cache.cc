#include "client/data/read_cache.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "client/data/pages.h"
#include "register/blob_fetch.h"

namespace mendfs {
namespace {

constexpr int kLifetimeInLeases = 30;
// No readahead starts while this share of the capacity is loading.
constexpr uint64_t kLoadingShareDivisor = 4;

uint64_t RoundDown(uint64_t offset, uint64_t unit) { return offset / unit * unit; }
uint64_t RoundUp(uint64_t offset, uint64_t unit) { return RoundDown(offset + unit - 1, unit); }

struct Piece {
  uint64_t offset = 0;
  Buffer bytes;
};

// REQUIRES: the pieces are sorted, disjoint and within `range`. The gaps between them become zeros.
Buffer JoinPieces(const std::vector<Piece>& pieces, ByteRange range) {
  const size_t size = range.end - range.begin;
  if (pieces.size() == 1 && pieces[0].bytes.GetSize() == size) return pieces[0].bytes;
  return Buffer::Create(size, [&](char* output) {
    char* position = output;
    for (const Piece& piece : pieces) {
      char* piece_begin = output + (piece.offset - range.begin);
      std::fill(position, piece_begin, 0);
      position = std::ranges::copy(piece.bytes.GetView(), piece_begin).out;
    }
    std::fill(position, output + size, 0);
  });
}

// Returns an empty buffer unless one of `parts` has all of `range`.
Buffer FindPart(const BlobParts& parts, const BlobRange& range) {
  const auto next = parts.upper_bound({range.blob.GetIdentity(), range.offset});
  if (next == parts.begin()) return {};
  const auto& [position, bytes] = *std::prev(next);
  const uint64_t offset = range.offset - position.second;
  const bool has_range =
      position.first == range.blob.GetIdentity() && offset + range.length <= bytes.GetSize();
  return has_range ? bytes.Slice(offset, range.length) : Buffer();
}

// Identifies the bytes of `range` by the pages and edits that overlap it, whose blobs are immutable.
std::string EncodeSources(const ExtentMap& map, ByteRange range) {
  std::vector<Page> pages;
  if (!map.pages.empty()) {
    pages.assign(map.pages.begin() + map.FindPage(range.begin),
                 map.pages.begin() + map.FindPage(range.end - 1) + 1);
  }
  std::vector<Extent> edits;
  for (Extent edit : map.edits) {
    if (!edit.range.Overlaps(range)) continue;
    // An append extends the last edit and its blob.
    edit.range.end = std::min(edit.range.end, range.end);
    if (edit.blob) edit.blob = edit.blob->GetIdentity();
    edits.push_back(edit);
  }
  return Encode(pages) + Encode(edits);
}

}  // namespace

ReadCache::Chunk::Chunk(Scheduler& scheduler, FileId file_id, const Snapshot& snapshot, ByteRange range)
    : file_id(file_id),
      version(snapshot.version),
      range(range),
      sources(EncodeSources(snapshot.value.FindInode()->extent_map, range)),
      loaded(scheduler) {}

bool ReadCache::Chunk::TryAdoptVersion(const Snapshot& snapshot) {
  if (sources != EncodeSources(snapshot.value.FindInode()->extent_map, range)) return false;
  version = snapshot.version;
  return true;
}

Task<Result<Buffer>> FetchRange(Session& session, FileId file_id, const Snapshot& snapshot, ByteRange range,
                                BlobParts* known_parts) {
  const Key key = MakeInodeKey(file_id);
  CO_ASSIGN_OR_RETURN(const Extents extents,
                      co_await LoadExtents(session, key, snapshot.value.FindInode()->extent_map, range));
  std::vector<Piece> pieces;
  std::vector<BlobRange> missing_ranges;
  for (const Extent& extent : extents) {
    const BlobRange part{extent.blob.value_or(BlobId{}), extent.blob_offset,
                         static_cast<uint32_t>(extent.range.end - extent.range.begin)};
    pieces.push_back({extent.range.begin, known_parts != nullptr ? FindPart(*known_parts, part) : Buffer()});
    if (pieces.back().bytes.GetSize() == 0) missing_ranges.push_back(part);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<BlobBytes> blobs,
                      co_await FetchBlobs(session.cluster, key, missing_ranges));
  if (known_parts != nullptr) known_parts->clear();
  auto next_blob = blobs.begin();
  for (size_t index = 0; index < pieces.size(); ++index) {
    Buffer& bytes = pieces[index].bytes;
    if (bytes.GetSize() == 0) bytes = next_blob++->GetBuffer();
    const Extent& extent = extents[index];
    if (known_parts != nullptr)
      (*known_parts)[{extent.blob.value_or(BlobId{}).GetIdentity(), extent.blob_offset}] = bytes;
  }
  co_return JoinPieces(pieces, range);
}

Task<Result<Buffer>> ReadCache::Read(FileId file_id, SnapshotPointer snapshot, ByteRange range) {
  const uint64_t size = snapshot->value.FindInode()->size;
  if (range.begin >= size || range.begin == range.end) co_return Buffer();
  range.end = std::min(range.end, size);
  const std::optional<uint64_t> stream_begin = FindStreamBegin(file_id, range.begin);
  const ByteRange stream{stream_begin.value_or(range.begin), range.end};
  // The readahead distance grows with the stream, and its end advances in steps of a quarter or more of it.
  const uint64_t distance = std::max(2 * std::min(stream.end - stream.begin, limits.max_readahead_bytes / 2),
                                     limits.min_readahead_bytes);
  const uint64_t step =
      std::clamp(std::bit_floor(distance / 2), limits.min_readahead_bytes, limits.max_chunk_bytes);
  const uint64_t fetch_end = std::min(size, RoundUp(range.end, stream_begin ? step : limits.block_bytes));
  const std::vector<ChunkPointer> chunks = CoverRange(file_id, snapshot, range, fetch_end);
  chunks.back()->stream = stream;
  if (stream_begin && loading_bytes_ < limits.capacity_bytes / kLoadingShareDivisor) {
    const uint64_t readahead_end = std::min(size, RoundDown(range.end + distance, step));
    CoverRange(file_id, snapshot, {chunks.back()->range.end, readahead_end}, readahead_end);
  }
  if (size > limits.capacity_bytes) EraseChunkBehind(file_id, stream);
  std::vector<Piece> pieces;
  for (const ChunkPointer& chunk : chunks) {
    if (!chunk->bytes) co_await chunk->loaded.Wait();
    const Result<Buffer>& bytes = chunk->bytes.value();  // NOLINT(bugprone-unchecked-optional-access)
    if (HasErrorCode(bytes, ETIMEDOUT)) co_return bytes;
    // The chunk may have failed outside of `range`, or before this call began.
    if (!bytes) co_return co_await FetchRange(session_, file_id, *snapshot, range);
    const uint64_t offset = std::max(range.begin, chunk->range.begin);
    pieces.push_back({offset, bytes->Slice(offset - chunk->range.begin, range.end - offset)});
  }
  co_return JoinPieces(pieces, range);
}

std::optional<uint64_t> ReadCache::FindStreamBegin(FileId file_id, uint64_t offset) const {
  if (offset == 0) return 0;
  const auto previous = chunks_.lower_bound({file_id, offset});
  if (previous == chunks_.end() || previous->first.first != file_id) return std::nullopt;
  const ByteRange stream = previous->second->stream;
  return stream.end == offset ? std::optional(stream.begin) : std::nullopt;
}

std::vector<ReadCache::ChunkPointer> ReadCache::CoverRange(FileId file_id, const SnapshotPointer& snapshot,
                                                           ByteRange range, uint64_t fetch_end) {
  std::vector<ChunkPointer> chunks;
  for (uint64_t offset = range.begin; offset < range.end; offset = chunks.back()->range.end) {
    const ByteRange missing_range{RoundDown(offset, limits.block_bytes),
                                  std::min(fetch_end, RoundUp(offset + 1, limits.max_chunk_bytes))};
    Chunk& chunk = *chunks.emplace_back(FindOrLoadChunk(file_id, snapshot, missing_range));
    chunk.use_time = session_.scheduler.GetTime();
  }
  while (cached_bytes_ > limits.capacity_bytes) EraseChunk(use_order_.front());
  if (eviction_.IsEmpty()) eviction_.Spawn(EvictUnusedChunks());
  return chunks;
}

// Returns a chunk that holds the first block of `range`.
ReadCache::ChunkPointer ReadCache::FindOrLoadChunk(FileId file_id, const SnapshotPointer& snapshot,
                                                   ByteRange range) {
  auto next = chunks_.upper_bound({file_id, range.begin});
  while (next != chunks_.end() && next->first.first == file_id && next->second->range.begin < range.end) {
    const ChunkPointer chunk = next++->second;
    // Even without the rule, CoverRange cannot advance past an old chunk that ends within a block.
    const bool is_cut =
        chunk->range.end % limits.block_bytes != 0 && chunk->range.end != snapshot->value.FindInode()->size;
    if (is_cut || (chunk->version != snapshot->version && IsEnabled(SafetyRule::kCacheChecksVersion) &&
                   !chunk->TryAdoptVersion(*snapshot))) {
      EraseChunk(*chunk);
    } else if (chunk->range.begin > range.begin) {
      range.end = chunk->range.begin;
    } else {
      CountBranch("read cache hit");
      chunk->unlink();
      use_order_.push_back(*chunk);
      return chunk;
    }
  }
  auto chunk = std::make_shared<Chunk>(session_.scheduler, file_id, *snapshot, range);
  chunks_.emplace(std::pair(file_id, range.end), chunk);
  use_order_.push_back(*chunk);
  cached_bytes_ += GetCost(*chunk);
  loads_.Spawn(LoadChunk(chunk, snapshot));
  return chunk;
}

Task<> ReadCache::LoadChunk(ChunkPointer chunk, SnapshotPointer snapshot) {
  loading_bytes_ += GetCost(*chunk);
  Result<Buffer> bytes = co_await FetchRange(session_, chunk->file_id, *snapshot, chunk->range);
  loading_bytes_ -= GetCost(*chunk);
  if (!bytes && chunk->is_linked()) EraseChunk(*chunk);
  chunk->bytes = std::move(bytes);
  chunk->loaded.NotifyAll();
}

void ReadCache::EraseChunk(Chunk& chunk) {
  cached_bytes_ -= GetCost(chunk);
  chunk.unlink();
  chunks_.erase({chunk.file_id, chunk.range.end});
}

void ReadCache::EraseChunkBehind(FileId file_id, ByteRange stream) {
  if (stream.end - stream.begin <= limits.max_readahead_bytes) return;
  const auto next = chunks_.upper_bound({file_id, stream.end - limits.max_readahead_bytes});
  if (next != chunks_.begin() && std::prev(next)->first > std::pair(file_id, stream.begin))
    EraseChunk(*std::prev(next)->second);
}

uint64_t ReadCache::GetCost(const Chunk& chunk) const {
  return std::max(chunk.range.end - chunk.range.begin, limits.block_bytes);
}

Task<> ReadCache::EvictUnusedChunks() {
  while (!use_order_.empty()) {
    const TimePoint expiry =
        use_order_.front().use_time + kLifetimeInLeases * session_.cluster.timing.lease_duration;
    if (session_.scheduler.GetTime() < expiry) {
      co_await session_.scheduler.SleepUntil(expiry);
    } else {
      EraseChunk(use_order_.front());
    }
  }
}

}  // namespace mendfs
