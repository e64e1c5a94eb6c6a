#include "server/disk/key_filter.h"

#include <algorithm>
#include <vector>

#include "server/storage/bytes.h"

namespace mendfs {
namespace {

// With a byte for each key, a full filter has 3% false positives.
constexpr uint64_t kMinAddedCount = uint64_t{1} << 20U;

uint64_t HashKey(char table, std::string_view key) { return ComputeChecksum(key, table); }

}  // namespace

// A key sets four bits of one word.
class KeyFilter::Bits {
 public:
  explicit Bits(uint64_t byte_count) : words_(std::max<uint64_t>(byte_count / sizeof(uint64_t), 1)) {}

  bool Contains(uint64_t hash) const {
    return (~words_[GetIndex(hash)].load(std::memory_order_relaxed) & GetMask(hash)) == 0;
  }

  // Prefetches first, because an atomic operation does not overlap with the next one's cache miss.
  void Add(std::span<const uint64_t> hashes) {
    constexpr size_t kPrefetchDistance = 16;
    for (size_t index = 0; index < hashes.size(); ++index) {
      __builtin_prefetch(&words_[GetIndex(hashes[std::min(index + kPrefetchDistance, hashes.size() - 1)])]);
      words_[GetIndex(hashes[index])].fetch_or(GetMask(hashes[index]), std::memory_order_relaxed);
    }
  }

 private:
  size_t GetIndex(uint64_t hash) const { return (hash >> 32U) * words_.size() >> 32U; }

  static uint64_t GetMask(uint64_t hash) {
    uint64_t mask = 0;
    for (const unsigned shift : {0U, 6U, 12U, 18U}) mask |= uint64_t{1} << (hash >> shift) % 64;
    return mask;
  }

  std::vector<std::atomic<uint64_t>> words_;
};

KeyFilter::KeyFilter(ScanKeys scan_keys, uint64_t estimated_key_count, uint64_t max_bytes)
    : scan_keys_(std::move(scan_keys)), max_bytes_(max_bytes), scanned_count_(estimated_key_count) {
  StartRebuild();
}

KeyFilter::~KeyFilter() = default;

bool KeyFilter::MayContain(char table, std::string_view key) const {
  const std::shared_lock lock(current_mutex_);
  return current_ == nullptr || current_->Contains(HashKey(table, key));
}

Result<> KeyFilter::AddKeys(std::span<const IndexChange> changes, const std::function<Result<>()>& commit) {
  std::vector<uint64_t> hashes;
  for (const IndexChange& change : changes) {
    if (change.value) hashes.push_back(HashKey(change.table, change.key));
  }
  const std::lock_guard lock(commit_mutex_);
  if (current_ != nullptr) current_->Add(hashes);
  if (next_ != nullptr) next_->Add(hashes);
  RETURN_IF_ERROR(commit());
  added_count_ += hashes.size();
  if (next_ == nullptr && added_count_ > std::max(scanned_count_, kMinAddedCount)) StartRebuild();
  return {};
}

// The size suffices until the next rebuild even if no key has been erased since the previous one.
void KeyFilter::StartRebuild() {
  const uint64_t key_count = scanned_count_ + std::exchange(added_count_, 0);
  next_ = std::make_unique<Bits>(std::min(key_count + std::max(key_count, kMinAddedCount), max_bytes_));
  rebuilder_ = std::jthread([this](const std::stop_token& stop_token) { Rebuild(stop_token); });
}

void KeyFilter::Rebuild(const std::stop_token& stop_token) {
  constexpr size_t kBatchSize = 4096;
  std::vector<uint64_t> hashes;
  uint64_t key_count = 0;
  const bool is_complete = scan_keys_([&](char table, std::string_view key) {
    hashes.push_back(HashKey(table, key));
    if (++key_count % kBatchSize == 0) next_->Add(std::exchange(hashes, {}));
    return !stop_token.stop_requested();
  });
  next_->Add(hashes);
  const std::lock_guard commit_lock(commit_mutex_);
  if (is_complete) {
    scanned_count_ = key_count;
    const std::lock_guard current_lock(current_mutex_);
    current_.swap(next_);
  }
  next_.reset();
}

}  // namespace mendfs
