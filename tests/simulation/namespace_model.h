// The reference model of names: a sequential directory tree.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "simulation/history.h"

namespace mendfs {

class NamespaceModel {
 public:
  // The number of the operation that created a file.
  using Node = uint16_t;
  static constexpr Node kRootNode = 0;
  // In an observation: some file whose id no client has seen together with its attributes.
  static constexpr Node kUnidentifiedNode = UINT16_MAX;

  struct NodeTraits {
    bool is_directory = false;
    bool is_identified = false;
  };

  struct Name {
    Node directory = kRootNode;
    uint16_t name_index = 0;
    auto operator<=>(const Name&) const = default;
  };

  class State {
   public:
    uint64_t GetHash() const;
    // An upper bound: few entries are inline.
    size_t GetHeapBytes() const { return entries_.size() * sizeof(Entry); }
    std::optional<Node> Find(Name name) const;
    // The directory of any one link of `node`.
    std::optional<Node> FindParent(Node node) const;
    bool IsLinked(Node node) const { return node == kRootNode || FindParent(node); }
    bool HasChildren(Node directory) const;
    bool IsInSubtree(Node directory, Node subtree_root) const;
    void Set(Name name, std::optional<Node> node);

   private:
    struct Entry {
      Name name;
      Node node = kRootNode;
    };
    absl::InlinedVector<Entry, 24> entries_;  // Sorted by name.
  };

  enum class StepType : uint8_t {
    kInsert,  // create, mkdir, link and publish
    kUnlink,
    kRemoveDirectory,
    kRename,
    kLookUp,
    kLookUpParent,
    kObserveUnlinked,

  };

  struct Step {
    const RecordedOperation* operation = nullptr;
    bool is_mutation = false;
    StepType type = StepType::kLookUp;
    Name name;
    Name destination;
    Node node = kRootNode;
    bool replaces = false;
    int error_code = 0;
  };

  // `nodes` is indexed by Node.
  explicit NamespaceModel(std::vector<NodeTraits> nodes) : nodes_(std::move(nodes)) {}

  bool Apply(const Step& step, State& state) const;

 private:
  // Where several errors apply, POSIX permits any of them.
  using ErrorCodes = absl::InlinedVector<int, 4>;

  ErrorCodes GetErrors(const Step& step, const State& state) const;
  void AddInsertionErrors(const Step& step, Name name, std::optional<Node> node, const State& state,
                          ErrorCodes& errors) const;
  bool IsObserved(Node observed, std::optional<Node> actual) const;

  std::vector<NodeTraits> nodes_;
};

}  // namespace mendfs
