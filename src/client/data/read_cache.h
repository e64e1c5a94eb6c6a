// Recently read file bytes, and readahead. Bytes are cached under the ids of their blobs, which are compared
// with the inode that the caller has just read. So the cache needs no invalidation and has no effect on
// consistency.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/task.h"
#include "register/reader.h"

namespace mendfs {

class Session;

// Parts of one file's blobs, by BlobId::GetIdentity and their offset in the blob.
using BlobParts = std::map<std::pair<BlobId, uint32_t>, Buffer>;

// Reads `range` of the file past the cache. Only a hole reads as zeros. A missing blob is an error.
// Fetches only what `known_parts` lacks, and replaces those by the parts of the result.
Task<Result<Buffer>> FetchRange(Session& session, FileId file_id, const Snapshot& snapshot, ByteRange range,
                                BlobParts* known_parts = nullptr);

// The simulator scales these down to its small files. All sizes are powers of two.
struct ReadCacheLimits {
  uint64_t block_bytes = 4096;  // Fetches are aligned to this size, which bounds the number of chunks.
  uint64_t min_readahead_bytes = uint64_t{64} << 10U;
  uint64_t max_chunk_bytes = kMaxAtomicBytes;
  uint64_t max_readahead_bytes = uint64_t{8} << 20U;
  uint64_t capacity_bytes = uint64_t{128} << 20U;
};

class ReadCache {
 public:
  explicit ReadCache(Session& session) : session_(session) {}

  // Ends at the file's size. REQUIRES: `snapshot` holds the file's inode.
  // Fails like FetchBlobs, and only for the blobs within `range`.
  Task<Result<Buffer>> Read(FileId file_id, SnapshotPointer snapshot, ByteRange range);

  ReadCacheLimits limits;

 private:
  struct Chunk : AutoUnlinkHook {
    Chunk(Scheduler& scheduler, FileId file_id, const Snapshot& snapshot, ByteRange range);

    // Returns true, and takes the version of `snapshot`, if that has the same bytes in `range`.
    bool TryAdoptVersion(const Snapshot& snapshot);

    const FileId file_id;
    Version version;
    const ByteRange range;
    const std::string sources;            // See EncodeSources.
    std::optional<Result<Buffer>> bytes;  // Empty while loading.
    Signal loaded;
    TimePoint use_time;
    ByteRange stream{0, 0};  // The run of sequential reads that most recently ended in this chunk.
  };
  using ChunkPointer = std::shared_ptr<Chunk>;

  // Returns where the run of sequential reads began that `offset` continues, if there is one.
  std::optional<uint64_t> FindStreamBegin(FileId file_id, uint64_t offset) const;
  // Returns consecutive chunks that cover `range`. Starts to load the missing ones, up to `fetch_end`.
  std::vector<ChunkPointer> CoverRange(FileId file_id, const SnapshotPointer& snapshot, ByteRange range,
                                       uint64_t fetch_end);
  ChunkPointer FindOrLoadChunk(FileId file_id, const SnapshotPointer& snapshot, ByteRange range);
  Task<> LoadChunk(ChunkPointer chunk, SnapshotPointer snapshot);
  void EraseChunk(Chunk& chunk);
  // Drops one chunk that `stream` has passed by the readahead distance. A file that exceeds the capacity then
  // reuses its own memory, and displaces no other file.
  void EraseChunkBehind(FileId file_id, ByteRange stream);
  uint64_t GetCost(const Chunk& chunk) const;
  Task<> EvictUnusedChunks();

  Session& session_;
  IntrusiveList<Chunk> use_order_;
  // By file id and the end of the range. The chunks of a file are disjoint.
  std::map<std::pair<FileId, uint64_t>, ChunkPointer> chunks_;
  uint64_t cached_bytes_ = 0;
  uint64_t loading_bytes_ = 0;
  TaskScope loads_;
  TaskScope eviction_;
};

}  // namespace mendfs
