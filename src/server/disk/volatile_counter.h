// A number that outlives the process but not the boot, and is on no disk. It is the size of a sparse file in
// /dev/shm, so an update is atomic and needs no space.
#pragma once

#include <cstdint>

#include "server/disk/file.h"

namespace mendfs {

// This extended attribute shows an operator or a test which store a counter belongs to.
inline constexpr const char* kReferencePathAttribute = "user.mendfs.watermark";

class VolatileCounter {
 public:
  // A new counter is 0. Fails with EPERM unless the file has the owner of `reference_path`, or root can give
  // it to that owner.
  static Result<VolatileCounter> Open(uint64_t id, const std::filesystem::path& reference_path,
                                      bool may_create);

  Result<uint64_t> GetValue() const { return file_.GetSize(); }
  Result<> SetValue(uint64_t value) const;

 private:
  explicit VolatileCounter(File file) : file_(std::move(file)) {}

  File file_;
};

}  // namespace mendfs
