// What commands do to a server's directory from outside its store. Only the entries that PosixDisk creates
// are touched.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/result.h"

namespace mendfs {

// While it exists, only the owner can access what this process creates. RocksDB has no other setting for
// that.
class PrivateUmask {
 public:
  PrivateUmask() = default;
  PrivateUmask(const PrivateUmask&) = delete;
  ~PrivateUmask() { umask(previous_mask_); }

 private:
  mode_t previous_mask_ = umask(S_IRWXG | S_IRWXO);
};

// Creates the ancestors of `directory`, which other users may need to traverse, so call it before
// PrivateUmask. Removes the access of group and others from existing stores.
Result<> PrepareServerDirectory(const std::filesystem::path& directory);

// Deletes the stores. Fails with EBUSY while any process uses `directory`.
Result<> WipeServerDirectory(const std::filesystem::path& directory);

}  // namespace mendfs
