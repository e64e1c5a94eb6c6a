// The content of a modelled file as runs of equal values, so that a search can hold many versions of it.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace mendfs {

// Adjacent runs differ in value, so equal contents have equal hashes.
class RunLengthBytes {
 public:
  RunLengthBytes() = default;
  explicit RunLengthBytes(std::u16string_view values) { Append(values); }

  size_t GetSize() const { return runs_.empty() ? 0 : runs_.back().end; }
  size_t GetHeapBytes() const { return runs_.capacity() * sizeof(Run); }
  uint64_t GetHash(uint64_t seed) const {
    return XXH3_64bits_withSeed(runs_.data(), runs_.size() * sizeof(Run), seed);
  }

  // Returns fewer than `length` values at the end of the content.
  std::u16string Read(size_t offset, size_t length) const {
    std::u16string values;
    for (auto run = std::ranges::upper_bound(runs_, offset, {}, &Run::end);
         run != runs_.end() && values.size() < length; ++run) {
      values.resize(std::min(run->end - offset, length), static_cast<char16_t>(run->value));
    }
    return values;
  }

  // Does nothing if the size is at least `end`.
  void Extend(size_t end, char16_t value) {
    MENDFS_CHECK(end <= UINT32_MAX);
    if (end <= GetSize()) return;
    if (runs_.empty() || runs_.back().value != value) runs_.push_back({.value = value});
    runs_.back().end = static_cast<uint32_t>(end);
  }

  // Copies the values that `source` has between the current size and `end`.
  void ExtendFrom(const RunLengthBytes& source, size_t end) {
    for (const Run& run : source.runs_)
      Extend(std::min<size_t>(run.end, end), static_cast<char16_t>(run.value));
  }

  void Append(std::u16string_view values) {
    while (!values.empty()) {
      const size_t length = std::min(values.find_first_not_of(values.front()), values.size());
      Extend(GetSize() + length, values.front());
      values.remove_prefix(length);
    }
  }

 private:
  struct Run {
    uint32_t end = 0;
    uint32_t value = 0;  // Wider than needed, because GetHash must not read padding.
  };

  std::vector<Run> runs_;
};

}  // namespace mendfs
