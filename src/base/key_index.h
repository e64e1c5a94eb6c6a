// A hash index over nodes that contain their keys. It owns no node.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <cstddef>
#include <span>
#include <string_view>

namespace mendfs {

// A key whose hash is computed once for all its lookups.
struct HashedKey {
  explicit HashedKey(std::string_view key)
      : hash(absl::Hash<absl::string_view>()({key.data(), key.size()})), key(key) {}

  size_t hash;
  std::string_view key;
};

// REQUIRES: Node has `std::string_view GetKey() const`.
template <typename Node>
class KeyIndex {
 public:
  Node* Find(const HashedKey& key) const {
    slots_.prefetch(key);
    const auto slot = slots_.find(key);
    return slot == slots_.end() ? nullptr : slot->node;
  }

  // Inserts the Node* that make_node() returns if the key is absent.
  template <typename MakeNode>
  Node& FindOrInsert(const HashedKey& key, const MakeNode& make_node) {
    slots_.prefetch(key);
    return *slots_.lazy_emplace(key, [&](const auto& construct) { construct(key.hash, make_node()); })->node;
  }

  // Overlaps the cache misses of later lookups, most of which will fail.
  void PrefetchSlots(std::span<const HashedKey> keys) const {
    for (const HashedKey& key : keys) slots_.prefetch(key);
  }

  // The same for lookups that succeed.
  void Prefetch(std::span<const HashedKey> keys) const {
    constexpr size_t kCacheLineBytes = 64;
    PrefetchSlots(keys);
    for (const HashedKey& key : keys) {
      const auto slot = slots_.find(KeyHash{key.hash});
      for (size_t offset = 0; slot != slots_.end() && offset < sizeof(Node); offset += kCacheLineBytes)
        __builtin_prefetch(reinterpret_cast<const char*>(slot->node) + offset);
    }
  }

  void Erase(const HashedKey& key) { slots_.erase(key); }
  size_t GetSize() const { return slots_.size(); }

  // Calls visit(node) in an order on which nothing may depend.
  template <typename Visit>
  void VisitNodes(const Visit& visit) const {
    for (const Slot& slot : slots_) visit(*slot.node);
  }

 private:
  // Holds the hash, so that neither growth nor a mismatch has to load the node.
  struct Slot {
    size_t hash;
    Node* node;
  };
  struct KeyHash {
    size_t hash;
  };
  struct SlotHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(const auto& slot) const { return slot.hash; }
  };
  struct SlotEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Slot& slot, const HashedKey& other) const {
      return slot.hash == other.hash && slot.node->GetKey() == other.key;
    }
    bool operator()(const Slot& slot, const KeyHash& other) const { return slot.hash == other.hash; }
    bool operator()(const Slot& slot, const Slot& other) const { return slot.node == other.node; }
  };

  absl::flat_hash_set<Slot, SlotHash, SlotEqual> slots_;
};

}  // namespace mendfs
