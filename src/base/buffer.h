// An immutable, reference-counted byte range. Copies and slices share the allocation, across threads too.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace mendfs {

class Buffer {
 public:
  Buffer() = default;
  // `owner` keeps `bytes` valid.
  Buffer(std::shared_ptr<const void> owner, std::string_view bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  // Allocates `size` uninitialized bytes and calls fill(char*) to initialize them.
  template <typename Fill>
  static Buffer Create(size_t size, const Fill& fill) {
    auto storage = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(*-avoid-c-arrays)
    fill(storage.get());
    const std::string_view bytes(storage.get(), size);
    return {std::move(storage), bytes};
  }

  static Buffer Copy(std::string_view bytes) {
    return Create(bytes.size(), [bytes](char* output) { std::ranges::copy(bytes, output); });
  }

  static Buffer Adopt(std::string bytes) {
    auto storage = std::make_shared<std::string>(std::move(bytes));
    const std::string_view view = *storage;
    return {std::move(storage), view};
  }

  std::string_view GetView() const { return bytes_; }
  size_t GetSize() const { return bytes_.size(); }

  // REQUIRES: offset <= GetSize(). The slice ends at the end of the buffer at the latest.
  Buffer Slice(size_t offset, size_t length = std::string_view::npos) const {
    return {owner_, bytes_.substr(offset, length)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
};

}  // namespace mendfs
