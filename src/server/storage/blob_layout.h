// Where the bytes of a blob are in the segments. A blob is one fragment, or one more for each append. See
// journal/growing-blobs-store.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/blob_bytes.h"
#include "server/storage/disk.h"

namespace mendfs {

inline constexpr size_t kMaxBlobBytes = size_t{1} << 20U;

// The size of a range of a blob with its checksums.
inline uint64_t GetStoredSize(uint64_t blob_offset, uint64_t size) {
  return size + BlobBytes::CountChunks(blob_offset, size) * sizeof(uint64_t);
}

// The segment of a gap: a range of a blob that the store lacks, although it may have later bytes.
inline constexpr SegmentNumber kGapSegment = UINT64_MAX;

struct FragmentLocation {
  SegmentNumber segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;  // Without checksums. 0 means no fragment.

  bool operator==(const FragmentLocation&) const = default;
};

struct Fragment {
  FragmentLocation location;
  uint32_t blob_offset = 0;
  uint32_t unused = 0;

  static Fragment MakeGap(uint32_t begin, uint32_t end) { return {{kGapSegment, 0, end - begin}, begin}; }

  bool operator==(const Fragment&) const = default;
  bool IsGap() const { return location.segment == kGapSegment; }
  uint32_t GetBlobEnd() const { return blob_offset + location.size; }
  uint64_t GetStoredSize() const { return mendfs::GetStoredSize(blob_offset, location.size); }
  // The offset in the segment that follows the fragment.
  uint64_t GetStoredEnd() const { return location.offset + GetStoredSize(); }
};

// A fragment with the key of its blob, which seeds its checksums.
struct StoredFragment : Fragment {
  std::string key;
};

// A row of the blob table: the locations of the fragments, in the order of the blob. Empty for an absent
// blob.
class BlobLayout {
 public:
  BlobLayout() = default;
  // REQUIRES: `row` consists of whole locations.
  explicit BlobLayout(std::string_view row);

  std::string_view GetRow() const;
  uint32_t GetSize() const { return size_; }  // With the gaps.
  // The offset of the first gap, or the size.
  uint32_t GetPrefixSize() const;
  bool HasGap() const { return UsesSegment(kGapSegment); }
  size_t GetFragmentCount() const { return locations_.size(); }
  // Returns the fragments and gaps that overlap [begin, end) of the blob.
  absl::InlinedVector<Fragment, 1> ListFragments(uint64_t begin = 0, uint64_t end = UINT64_MAX) const;
  bool Contains(const Fragment& fragment) const;
  bool UsesSegment(SegmentNumber number) const;
  bool StartsWith(const BlobLayout& prefix) const { return GetRow().starts_with(prefix.GetRow()); }
  // Returns this layout with `fragment` instead of what it overlaps.
  // REQUIRES: it starts at a border of the fragments or in a gap. It ends likewise, or beyond the last.
  BlobLayout ReplaceFragments(const Fragment& fragment) const;

 private:
  void AddLocation(const FragmentLocation& location);

  absl::InlinedVector<FragmentLocation, 1> locations_;
  uint32_t size_ = 0;
};

}  // namespace mendfs
