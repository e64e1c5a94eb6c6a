// The map from file offsets to blobs. A write or truncate appends one edit and reads nothing. Edits are
// merged into pages, which are blobs themselves, so the inode stays small at any file size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/unknown_fields.h"
#include "protocol/limits.h"
#include "protocol/version.h"

namespace mendfs {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = kMaxFileBytes;

  bool Overlaps(ByteRange other) const { return begin < other.end && other.begin < end; }
};

struct Extent {
  ByteRange range;
  std::optional<BlobId> blob;  // Empty in an edit that makes a hole.
  uint32_t blob_offset = 0;

  bool IsValid() const;
};

// Sorted, disjoint extents with blobs. The gaps are holes.
using Extents = std::vector<Extent>;

struct Page {
  uint64_t begin = 0;  // The page ends where the next one begins. The first page begins at 0.
  BlobId blob;         // Encoded Extents.
  uint64_t data_bytes = 0;

  // From the size of the blob.
  size_t CountExtents() const;
};

struct ExtentMap {
  std::vector<Page> pages;
  std::vector<Extent> edits;  // Applied on top of the pages, in order.
  uint64_t generation = 0;    // Rises whenever edits are removed.
  UnknownFields unknown_fields;

  // A map without pages counts as one empty page.
  size_t GetPageCount() const { return pages.empty() ? 1 : pages.size(); }
  ByteRange GetPageRange(size_t page_index) const;
  size_t FindPage(uint64_t offset) const;
  // Fails with EBADMSG if no merge can have written the page. Valid pages hold no more extents than bytes.
  Result<> CheckPage(size_t page_index) const;
  // What the replicas store: overwritten and discarded bytes count until the next merge.
  uint64_t CountDataBytes() const;
  // The bytes of a file of `size` bytes, without holes. Loads no page, so it overestimates if an unmerged
  // edit overlaps data in a page that has holes.
  uint64_t CountAllocatedBytes(uint64_t size) const;
};

// Fails with EBADMSG.
Result<Extents> DecodePage(std::string_view bytes);

// Returns sorted, disjoint edits, holes included, that have the same effect as `edits`.
std::vector<Extent> FlattenEdits(std::span<const Extent> edits);
// Returns those that overlap `range`. REQUIRES: `extents` are sorted and disjoint.
std::span<const Extent> FindOverlap(std::span<const Extent> extents, ByteRange range);

// Returns the data extents within `range` after `edits` are applied to `page`. It visits every edit, so a
// loop over pages passes the overlap of the flattened edits.
Extents ResolveExtents(std::span<const Extent> page, std::span<const Extent> edits, ByteRange range);

}  // namespace mendfs
