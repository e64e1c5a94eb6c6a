#include "protocol/scan_merge.h"

#include <map>
#include <string_view>

namespace mendfs {

MergedScan MergeScans(const ScanReply& first, const ScanReply& second) {
  MergedScan merged{.next_key = first.next_key};
  if (second.next_key && (!merged.next_key || *second.next_key < *merged.next_key)) {
    merged.next_key = second.next_key;
  }
  std::map<std::string_view, ScanRowPair> pairs_by_key;
  for (const ScanRow& row : first.rows) pairs_by_key[row.key].first = &row;
  for (const ScanRow& row : second.rows) pairs_by_key[row.key].second = &row;
  merged.pairs.reserve(pairs_by_key.size());
  for (const auto& [key, pair] : pairs_by_key) {
    if (merged.next_key && key >= *merged.next_key) break;
    merged.pairs.push_back(pair);
  }
  return merged;
}

}  // namespace mendfs
