// The actions of Workload that write a file in consecutive pieces, which extend one blob.
#include "simulation/workload.h"

namespace mendfs {

using enum OperationType;

// A failed piece is followed by other bytes at the same offset.
Task<> Workload::WritePieces(Client& client, FileId file_id, uint64_t offset, size_t piece_count) {
  // A gap starts a new edit, so the longest sequences reach a merge.
  const double gap_probability = piece_count > kMaxShortPieceCount ? 0.6 : 0.05;
  for (size_t index = 0; index < piece_count; ++index) {
    if (index > 0 && random_.DrawChance(options_.pause_probability / 4))
      co_await client.process.host.Sleep(DrawPause());
    if (index > 0 && random_.DrawChance(gap_probability)) ++offset;
    const RecordedOperation* write = co_await Execute(
        client,
        {.type = kWrite, .file_id = file_id, .offset = offset, .bytes = DrawBytes(options_.max_write_bytes)});
    if (write->error_code == 0) offset += write->bytes.size();
    if (write->error_code == ESTALE || !HasOperationsLeft()) co_return;
  }
}

// Continues a file that others may be writing, or starts a frame. Like an image library, it may then update a
// header or cut the file.
Task<> Workload::RunPieceWrites(Client& client) {
  const bool starts_frame = files_.empty() || random_.DrawChance(0.3);
  const Location location = DrawLocation();
  const RecordedOperation* start = co_await Execute(
      client, starts_frame
                  ? RecordedOperation{.type = kCreate, .location = location}
                  : RecordedOperation{.type = kGetAttributes, .file_id = random_.DrawElement(files_)});
  if (start->error_code == EEXIST)
    co_await Execute(client, {.type = random_.DrawOneOf({kLookUp, kUnlink}), .location = location});
  if (!start->attributes) co_return;
  const FileId file_id = start->attributes->file_id;
  const uint64_t size = start->attributes->size;
  size_t piece_count = random_.DrawBetween(2, kMaxShortPieceCount);
  if (std::exchange(allows_long_piece_sequence_, false)) {
    piece_count *= 8;
    operation_limit_ += piece_count;
  }
  co_await WritePieces(client, file_id, random_.DrawChance(0.8) ? size : random_.DrawBelow(size + 1),
                       piece_count);
  if (random_.DrawChance(0.3)) co_await WritePieces(client, file_id, random_.DrawBelow(size + 1), 1);
  if (random_.DrawChance(0.2)) {
    const uint64_t new_size = size + random_.DrawBelow(2 * options_.max_write_bytes);
    co_await Execute(client, {.type = kTruncate, .file_id = file_id, .offset = new_size});
  }
}

}  // namespace mendfs
