// Stores copies of pages: 64 MiB in memory, and further ones in an unlinked file in $TMPDIR or /var/tmp.
// See journal/page-leases.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace mendfs::fuse {

class PageCopies {
  class Storage;

 public:
  class Copy {
   public:
    Copy(std::shared_ptr<Storage> storage, std::string_view page);
    Copy(const Copy&) = delete;
    Copy& operator=(const Copy&) = delete;
    ~Copy();

    Result<std::string> ReadBytes() const;

   private:
    std::shared_ptr<Storage> storage_;
    size_t length_;
    std::optional<uint64_t> file_offset_;
    std::string bytes_;  // Only without file_offset_.
  };

  // Must precede the mounting, so that the file cannot be on this mount.
  PageCopies();

  // A page that cannot be written to the file stays in memory, also beyond the limit.
  std::shared_ptr<const Copy> AddCopy(std::string_view page) const;
  bool IsOverMemoryLimit() const;

 private:
  std::shared_ptr<Storage> storage_;
};

}  // namespace mendfs::fuse
