// The files that a rebuild has installed without an audit row. A durable cursor stands for their rows, so
// that the replica votes sooner. Any file at or after the cursor may lack blobs.
#pragma once

#include <cstdint>

#include "protocol/keys.h"
#include "server/storage/store.h"

namespace mendfs {

struct FileTotals {
  uint64_t file_count = 0;
  uint64_t file_bytes = 0;
};

class UnqueuedFiles {
 public:
  explicit UnqueuedFiles(Store& store);

  static bool IsEmpty(const Store& store);
  // An estimate, which is not zero unless IsEmpty.
  static FileTotals GetTotals(const Store& store);

  // Moves the cursor back to the first key, unless `files` is empty.
  void Add(FileTotals files);
  const Key& GetCursor() const { return cursor_; }
  // Changes with each call of Add, Advance and Clear.
  uint64_t GetChangeCount() const { return change_count_; }
  // REQUIRES: the `queued` files, which are all those before `cursor`, have rows now.
  void Advance(Key cursor, FileTotals queued);
  void Clear();

 private:
  void Save(uint64_t slot_count, FileTotals totals);

  Store& store_;
  Key cursor_;  // Only its slot is durable.
  uint64_t change_count_ = 0;
};

}  // namespace mendfs
