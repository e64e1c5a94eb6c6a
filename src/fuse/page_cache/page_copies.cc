#include "fuse/page_cache/page_copies.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>
#include <tuple>
#include <utility>
#include <vector>

#include "fuse/page_cache/page_hashes.h"

namespace mendfs::fuse {
namespace {

constexpr size_t kMaxCopyMemoryBytes = size_t{64} << 20U;

}  // namespace

class PageCopies::Storage {
 public:
  Storage() {
    if (const char* directory = secure_getenv("TMPDIR")) directory_ = directory;
    descriptor_ = open(directory_.c_str(), O_RDWR | O_TMPFILE | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
    open_error_code_ = descriptor_ < 0 ? errno : 0;
    getrlimit(RLIMIT_FSIZE, &file_size_limit_);
  }
  Storage(const Storage&) = delete;
  Storage& operator=(const Storage&) = delete;
  ~Storage() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  // Returns the offset of `page` in the file, or nothing if the caller must keep it in memory.
  std::optional<uint64_t> AllocateSlot(std::string_view page) {
    if (memory_bytes_ >= kMaxCopyMemoryBytes) {
      const Result<uint64_t> offset = WritePage(page);
      if (offset) return *offset;
      if (!std::exchange(has_logged_error_, true)) {
        spdlog::warn("pages of O_RDWR files are dropped above {} bytes; set TMPDIR to avoid that: {}",
                     kMaxCopyMemoryBytes, FormatError(offset.error()));
      }
    }
    memory_bytes_ += GetPageBytes();
    return std::nullopt;
  }

  void FreeSlot(std::optional<uint64_t> offset) {
    if (!offset) {
      memory_bytes_ -= GetPageBytes();
      return;
    }
    free_offsets_.push_back(*offset);
    if (free_offsets_.size() * GetPageBytes() < file_size_) return;
    free_offsets_.clear();
    file_size_ = 0;
    std::ignore = ftruncate(descriptor_, 0);
  }

  Result<std::string> ReadPage(uint64_t offset, size_t length) const {
    std::string page(length, '\0');
    if (pread(descriptor_, page.data(), length, static_cast<off_t>(offset)) != static_cast<ssize_t>(length))
      return MakeError(EIO, "cannot read the copy of a mapped page from a temporary file in {}", directory_);
    return page;
  }

  bool IsOverMemoryLimit() const { return memory_bytes_ > kMaxCopyMemoryBytes; }

 private:
  Result<uint64_t> WritePage(std::string_view page) {
    if (descriptor_ < 0) return MakeError(open_error_code_, "cannot create a file in {}", directory_);
    const uint64_t offset = free_offsets_.empty() ? file_size_ : free_offsets_.back();
    // A write beyond the limit would raise SIGXFSZ.
    if (offset + page.size() > file_size_limit_.rlim_cur)
      return MakeError(EFBIG, "RLIMIT_FSIZE is {} bytes", file_size_limit_.rlim_cur);
    const ssize_t length = pwrite(descriptor_, page.data(), page.size(), static_cast<off_t>(offset));
    if (length != static_cast<ssize_t>(page.size()))
      return MakeError(length < 0 ? errno : ENOSPC, "cannot write a temporary file in {}", directory_);
    if (free_offsets_.empty()) {
      file_size_ += GetPageBytes();
    } else {
      free_offsets_.pop_back();
    }
    return offset;
  }

  std::string directory_ = "/var/tmp";
  int descriptor_ = -1;
  int open_error_code_ = 0;
  rlimit file_size_limit_{};
  uint64_t file_size_ = 0;
  std::vector<uint64_t> free_offsets_;
  size_t memory_bytes_ = 0;
  bool has_logged_error_ = false;
};

PageCopies::Copy::Copy(std::shared_ptr<Storage> storage, std::string_view page)
    : storage_(std::move(storage)), length_(page.size()), file_offset_(storage_->AllocateSlot(page)) {
  if (!file_offset_) bytes_ = page;
}

PageCopies::Copy::~Copy() { storage_->FreeSlot(file_offset_); }

Result<std::string> PageCopies::Copy::ReadBytes() const {
  if (!file_offset_) return bytes_;
  return storage_->ReadPage(*file_offset_, length_);
}

PageCopies::PageCopies() : storage_(std::make_shared<Storage>()) {}

std::shared_ptr<const PageCopies::Copy> PageCopies::AddCopy(std::string_view page) const {
  return std::make_shared<Copy>(storage_, page);
}

bool PageCopies::IsOverMemoryLimit() const { return storage_->IsOverMemoryLimit(); }

}  // namespace mendfs::fuse
