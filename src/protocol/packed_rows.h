// Stored rows in one string, so that an event loop can pass thousands of them on without looking at any.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace mendfs {

struct RowView {
  std::string_view key;
  std::string_view value;
};

// The concatenation of two results is their rows in order.
void AppendPackedRow(const RowView& row, std::string& packed);
// The result points into `packed`. Fails with EBADMSG if a row is truncated or has no valid register key.
Result<std::vector<RowView>> UnpackRows(std::string_view packed);

}  // namespace mendfs
