// One Bloom filter over all keys of the index. A new key then costs one cache miss, not several per table
// file.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <stop_token>
#include <string_view>
#include <thread>

#include "server/storage/disk.h"

namespace mendfs {

// Thread-safe. It lives in memory only, and a thread rebuilds it after a restart and whenever it is full.
class KeyFilter {
 public:
  // Calls visit(table, key) for each key of the index while that returns true. Returns true if it visited
  // all.
  using ScanKeys = std::function<bool(const std::function<bool(char table, std::string_view key)>& visit)>;

  KeyFilter(ScanKeys scan_keys, uint64_t estimated_key_count, uint64_t max_bytes);
  ~KeyFilter();

  // False proves that the index lacks the key.
  bool MayContain(char table, std::string_view key) const;
  // Adds the keys of `changes`, and returns commit(), which must put them into the index.
  Result<> AddKeys(std::span<const IndexChange> changes, const std::function<Result<>()>& commit);

 private:
  class Bits;

  void StartRebuild();
  void Rebuild(const std::stop_token& stop_token);

  const ScanKeys scan_keys_;
  const uint64_t max_bytes_;

  // Held during a commit, so that a rebuild either scans a key or receives it in next_.
  std::mutex commit_mutex_;
  std::unique_ptr<Bits> next_;  // Set during a rebuild.
  uint64_t scanned_count_;      // By the latest rebuild.
  uint64_t added_count_ = 0;    // Since the latest rebuild began.

  mutable std::shared_mutex current_mutex_;
  std::unique_ptr<Bits> current_;  // Null until the first rebuild ends. Written under both mutexes.
  std::jthread rebuilder_;
};

}  // namespace mendfs
