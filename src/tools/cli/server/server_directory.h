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

// If root calls it, the files that this thread and its later threads create belong to the owner of the store,
// or of `directory` if it has none, so that a server can use them.
void CreateFilesAsOwner(const std::filesystem::path& directory);

// Creates the ancestors of `directory`, which other users may need to traverse, so call it before
// PrivateUmask. Removes the access of group and others from existing stores. Calls CreateFilesAsOwner.
Result<> PrepareServerDirectory(const std::filesystem::path& directory);

// Deletes the stores. Fails with EBUSY while any process uses `directory`.
Result<> WipeServerDirectory(const std::filesystem::path& directory);

}  // namespace mendfs
