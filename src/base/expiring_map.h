// A hash map whose entries leave in a deterministic order some time after their last use.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "base/key_index.h"
#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

// The `max_visit_count` for an eviction at each use. A use adds at most one entry, so a full map shrinks.
inline constexpr size_t kEvictionsPerUse = 2;

// References to values stay valid until their removal.
template <typename T>
class ExpiringMap {
 public:
  ExpiringMap() = default;
  ExpiringMap(const ExpiringMap&) = delete;
  ExpiringMap& operator=(const ExpiringMap&) = delete;
  ~ExpiringMap() { queue_.clear_and_dispose(std::default_delete<Node>()); }

  T* Find(std::string_view key) { return Find(HashedKey(key)); }
  T* Find(const HashedKey& key) {
    Node* node = index_.Find(key);
    return node == nullptr ? nullptr : &node->value;
  }

  // Inserts a default value if the key is absent, and records `now` as its last use.
  T& Touch(std::string_view key, TimePoint now, bool* is_inserted = nullptr) {
    Node& node = index_.FindOrInsert(HashedKey(key), [key] { return new Node(key); });
    if (is_inserted != nullptr) *is_inserted = !node.is_linked();
    node.use_time = now;
    // A move touches both neighbours, so a node in the newer half stays where it is.
    if (!node.is_linked() || move_count_ - node.move_index > GetSize() / 2) MoveToBack(node);
    return node.value;
  }

  // Starts to load the entries of `keys` into the processor's cache, all at the same time.
  void Prefetch(std::span<const HashedKey> keys) const { index_.Prefetch(keys); }

  void Erase(std::string_view key) {
    if (Node* node = index_.Find(HashedKey(key))) EraseNode(node);
  }
  size_t GetSize() const { return index_.GetSize(); }

  // Offers entries to try_evict(key, value) once they have been unused for `lifetime`, or while the map
  // exceeds `max_size`. An entry for which it returns false counts as used now. The queue is only roughly in
  // the order of use, so the entries before an expired one can delay it by up to another `lifetime`.
  template <typename TryEvict>
  void Evict(TimePoint now, Duration lifetime, size_t max_size, size_t max_visit_count,
             const TryEvict& try_evict) {
    for (size_t visit_count = std::min(max_visit_count, GetSize()); visit_count > 0; --visit_count) {
      Node& node = queue_.front();
      const bool is_full = GetSize() > max_size;
      if (now - node.queue_time < lifetime && !is_full) return;
      if (now - node.use_time < lifetime && !is_full) {
        MoveToBack(node);
      } else if (try_evict(node.GetKey(), node.value)) {
        EraseNode(&node);
      } else {
        node.use_time = now;
        MoveToBack(node);
      }
    }
  }

  // The same for entries that may always leave.
  void Evict(TimePoint now, Duration lifetime, size_t max_size, size_t max_visit_count) {
    Evict(now, lifetime, max_size, max_visit_count, [](std::string_view, const T&) { return true; });
  }

 private:
  struct Node : AutoUnlinkHook {
    explicit Node(std::string_view key) : key(key.begin(), key.end()) {}
    std::string_view GetKey() const { return {key.data(), key.size()}; }

    uint64_t move_index = 0;
    TimePoint queue_time;  // The `use_time` at the latest move.
    TimePoint use_time;
    absl::InlinedVector<char, 64> key;  // Usually inline, which saves each lookup a cache miss.
    T value{};
  };

  void EraseNode(Node* node) {
    index_.Erase(HashedKey(node->GetKey()));
    delete node;
  }

  void MoveToBack(Node& node) {
    node.unlink();
    node.move_index = ++move_count_;
    node.queue_time = node.use_time;
    queue_.push_back(node);
  }

  IntrusiveList<Node> queue_;  // Owns the nodes.
  uint64_t move_count_ = 0;
  KeyIndex<Node> index_;
};

}  // namespace mendfs
