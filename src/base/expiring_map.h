// A hash map whose entries leave in a deterministic order some time after their last use.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

// References to values stay valid until their removal.
template <typename T>
class ExpiringMap {
 public:
  T* Find(std::string_view key) {
    const auto node = nodes_.find(ToKey(key));
    return node == nodes_.end() ? nullptr : &node->second.value;
  }

  // Inserts a default value if the key is absent, and records `now` as its last use.
  T& Touch(std::string_view key, TimePoint now, bool* is_inserted = nullptr) {
    const auto [position, is_new] = nodes_.try_emplace(ToKey(key));
    if (is_inserted != nullptr) *is_inserted = is_new;
    position->second.key = &position->first;
    MoveToBack(position->second, now);
    return position->second.value;
  }

  void Erase(std::string_view key) { nodes_.erase(ToKey(key)); }
  size_t GetSize() const { return nodes_.size(); }

  // Offers the least recently used entries to try_evict(key, value) while they are older than `lifetime` or
  // the map exceeds `max_size`. An entry for which it returns false counts as used now.
  template <typename TryEvict>
  void Evict(TimePoint now, Duration lifetime, size_t max_size, size_t max_visit_count,
             const TryEvict& try_evict) {
    for (size_t visit_count = std::min(max_visit_count, nodes_.size()); visit_count > 0; --visit_count) {
      Node& node = use_order_.front();
      if (now - node.use_time < lifetime && nodes_.size() <= max_size) return;
      if (try_evict(*node.key, node.value)) {
        nodes_.erase(nodes_.find(*node.key));
      } else {
        MoveToBack(node, now);
      }
    }
  }

 private:
  struct Node : AutoUnlinkHook {
    const std::string* key = nullptr;
    TimePoint use_time;
    T value{};
  };

  static absl::string_view ToKey(std::string_view key) { return {key.data(), key.size()}; }

  void MoveToBack(Node& node, TimePoint now) {
    node.unlink();
    node.use_time = now;
    use_order_.push_back(node);
  }

  IntrusiveList<Node> use_order_;
  absl::node_hash_map<std::string, Node> nodes_;
};

}  // namespace mendfs
