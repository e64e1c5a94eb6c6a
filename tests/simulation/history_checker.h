// Checks a history for linearizability: once for all names, and once for the content of each file.
#pragma once

#include "base/result.h"
#include "simulation/history.h"

namespace mendfs {

// A history that uses this name must satisfy the requirement of CheckHotName.
inline constexpr std::string_view kHotName = "hot";

// Fails with EILSEQ if no sequential order explains `history`, and with E2BIG if the search reached its
// limit. The message names the first operation without an explanation.
Result<> CheckHistory(const History& history, FileId root_id);

}  // namespace mendfs
