#include "server/heal/blobs/blob_window_server.h"

#include <algorithm>

#include "server/storage/repair_reader.h"

namespace mendfs {
namespace {

// Two for each of two receivers, and those that ended their latest runs.
constexpr size_t kMaxWindowCount = 6;

}  // namespace

Task<BlobWindowListing> BlobWindowServer::ListWindow(const ListBlobWindowRequest& request) {
  RepairReader& reader = replica_.store.GetRepairReader();
  Task<BlobWindow> read =
      request.first_blob_key.empty()
          ? reader.ReadWindowAt(request.address, request.byte_count)
          : reader.ReadWindowAround(request.first_blob_key, static_cast<uint32_t>(request.address),
                                    request.byte_count);
  BlobWindow window = co_await read;
  const uint64_t window_id = replica_.scheduler.DrawRandom();
  std::vector<ListedBlob> listed_blobs;
  listed_blobs.reserve(window.blobs.size());
  std::vector<BlobBytes> blobs;
  blobs.reserve(window.blobs.size());
  for (size_t index = 0; index < window.blobs.size(); ++index) {
    BlobBytes& bytes = window.blobs[index];
    ListedBlob listed{{std::move(window.keys[index]), bytes.GetEnd()}, bytes.GetOffset()};
    // The audit copies a blob that cannot grow and that damage has divided.
    if (!listed.IsValid()) continue;
    listed_blobs.push_back(std::move(listed));
    blobs.push_back(std::move(bytes));
  }
  if (!blobs.empty()) windows_.push_back({window_id, std::move(blobs), replica_.scheduler.GetTime()});
  if (windows_.size() > kMaxWindowCount)
    windows_.erase(std::ranges::min_element(windows_, {}, &Window::use_time));
  co_return {window_id, std::move(listed_blobs), window.read_bytes, window.next_address};
}

Outcome<ReadBlobWindowRequest::Reply> BlobWindowServer::ReadWindow(const ReadBlobWindowRequest& request) {
  const auto window = std::ranges::find(windows_, request.window_id, &Window::id);
  if (window == windows_.end()) return tl::unexpected(Status::kBusy);
  ReadBlobWindowRequest::Reply reply;
  size_t byte_count = 0;
  for (const uint32_t index : request.blob_indexes) {
    if (index >= window->blobs.size()) return tl::unexpected(Status::kMalformed);
    const BlobBytes& bytes = window->blobs[index];
    const uint32_t offset = request.offsets.empty() ? bytes.GetOffset() : request.offsets[reply.size()];
    if (offset < bytes.GetOffset() || offset >= bytes.GetEnd()) return tl::unexpected(Status::kMalformed);
    reply.push_back(offset == bytes.GetOffset() ? bytes : bytes.Slice(offset, bytes.GetEnd() - offset));
    byte_count += reply.back().GetSize();
    if (byte_count > kMaxBatchBytes) return tl::unexpected(Status::kMalformed);
  }
  window->use_time = replica_.scheduler.GetTime();
  if (request.is_last) windows_.erase(window);
  return reply;
}

void BlobWindowServer::EvictExpired() {
  const TimePoint min_use_time = replica_.scheduler.GetTime() - replica_.timing.operation_timeout;
  std::erase_if(windows_, [&](const Window& window) { return window.use_time < min_use_time; });
  if (windows_.empty()) replica_.store.GetRepairReader().FreeBuffer();
}

}  // namespace mendfs
