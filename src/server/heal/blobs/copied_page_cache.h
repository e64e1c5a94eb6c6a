// The pages of extent maps that a BlobStream has just stored. Their audit would otherwise seek back to each.
#pragma once

#include <optional>
#include <string>

#include "base/expiring_map.h"

namespace mendfs {

class CopiedPageCache {
 public:
  CopiedPageCache(Scheduler& scheduler, Duration lifetime) : scheduler_(scheduler), lifetime_(lifetime) {}

  void Insert(std::string_view blob_key, std::string_view bytes) {
    pages_.Touch(blob_key, scheduler_.GetTime()) = bytes;
    EvictExpired();
  }
  const std::string* Find(std::string_view blob_key) { return pages_.Find(blob_key); }
  void EvictExpired() { pages_.Evict(scheduler_.GetTime(), lifetime_, kMaxPageCount, kMaxPageCount); }

 private:
  // Of up to 30 KB each.
  static constexpr size_t kMaxPageCount = 1024;

  Scheduler& scheduler_;
  Duration lifetime_;
  ExpiringMap<std::string> pages_;
};

}  // namespace mendfs
