#include "protocol/packed_rows.h"

#include <cstring>

#include "protocol/keys.h"

namespace mendfs {
namespace {

// Precedes the key and the value of each row.
struct RowSizes {
  uint32_t key_bytes = 0;
  uint32_t value_bytes = 0;
};

}  // namespace

void AppendPackedRow(const RowView& row, std::string& packed) {
  const RowSizes sizes{static_cast<uint32_t>(row.key.size()), static_cast<uint32_t>(row.value.size())};
  packed.append(reinterpret_cast<const char*>(&sizes), sizeof(sizes)).append(row.key).append(row.value);
}

Result<std::vector<RowView>> UnpackRows(std::string_view packed) {
  std::vector<RowView> rows;
  while (packed.size() >= sizeof(RowSizes)) {
    RowSizes sizes;
    std::memcpy(&sizes, packed.data(), sizeof(sizes));
    const std::string_view rest = packed.substr(sizeof(sizes));
    const size_t row_bytes = size_t{sizes.key_bytes} + sizes.value_bytes;
    if (row_bytes > rest.size() || !IsValidKey(rest.substr(0, sizes.key_bytes))) break;
    rows.push_back({rest.substr(0, sizes.key_bytes), rest.substr(sizes.key_bytes, sizes.value_bytes)});
    packed = rest.substr(row_bytes);
  }
  if (!packed.empty())
    return MakeError(EBADMSG, "packed row {} is truncated or has an invalid key", rows.size());
  return rows;
}

}  // namespace mendfs
