// Separates lasting inconsistencies from the changes in progress that a scan happens to meet.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "base/codec.h"
#include "tools/admin/fsck.h"

namespace mendfs {

// Keeps the findings that every pass so far has made.
class FsckFindings {
 public:
  // Returns whether every earlier pass has made the finding too. `state_hash` covers the versions of the
  // records that it rests on.
  bool Confirm(const Key& key, uint64_t state_hash, const std::string& description) {
    const uint64_t hash = HashBytes(key + description) ^ state_hash;
    if (previous_hashes_ && !previous_hashes_->contains(hash)) return false;
    hashes_.insert(hash);
    return true;
  }

  // Returns whether the finding is confirmed.
  bool Add(const Key& key, uint64_t state_hash, std::string description) {
    if (!Confirm(key, state_hash, description)) return false;
    AddConfirmed(key, std::move(description));
    return true;
  }

  void AddConfirmed(const Key& key, std::string description) {
    ++report.problem_count;
    if (report.problems.size() < kMaxListedCount) report.problems.push_back({key, std::move(description)});
  }

  FsckReport FinishPass() {
    previous_hashes_ = std::exchange(hashes_, {});
    return std::exchange(report, {});
  }

  FsckReport report;  // Of the current pass.

 private:
  static constexpr size_t kMaxListedCount = 1000;

  std::optional<absl::flat_hash_set<uint64_t>> previous_hashes_;
  absl::flat_hash_set<uint64_t> hashes_;
};

inline uint64_t HashVersion(const Version& version) { return HashBytes(Encode(version)); }

}  // namespace mendfs
