#include "simulation/namespace_model.h"

#include <xxhash.h>

#include <algorithm>

namespace mendfs {

using Node = NamespaceModel::Node;

uint64_t NamespaceModel::State::GetHash() const {
  return XXH3_64bits(entries_.data(), entries_.size() * sizeof(Entry));
}

std::optional<Node> NamespaceModel::State::Find(Name name) const {
  const auto* entry = std::ranges::find(entries_, name, &Entry::name);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->node);
}

std::optional<Node> NamespaceModel::State::FindParent(Node node) const {
  const auto* entry = std::ranges::find(entries_, node, &Entry::node);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->name.directory);
}

bool NamespaceModel::State::HasChildren(Node directory) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return entry.name.directory == directory; });
}

bool NamespaceModel::State::IsInSubtree(Node directory, Node subtree_root) const {
  std::optional<Node> ancestor = directory;
  while (ancestor && *ancestor != subtree_root) ancestor = FindParent(*ancestor);
  return ancestor.has_value();
}

void NamespaceModel::State::Set(Name name, std::optional<Node> node) {
  auto* position = std::ranges::lower_bound(entries_, name, {}, &Entry::name);
  if (position != entries_.end() && position->name == name) position = entries_.erase(position);
  if (node) entries_.insert(position, {name, *node});
}

void NamespaceModel::AddInsertionErrors(const Step& step, Name name, std::optional<Node> node,
                                        const State& state, ErrorCodes& errors) const {
  if (!state.IsLinked(name.directory)) errors.insert(errors.end(), {ENOENT, ESTALE});
  if (node && state.IsInSubtree(name.directory, *node)) errors.push_back(EINVAL);
  const std::optional<Node> displaced = state.Find(name);
  if (!displaced) return;
  if (!step.replaces) errors.push_back(EEXIST);
  if (!node || displaced == node) return;
  if (nodes_[*node].is_directory && !nodes_[*displaced].is_directory) errors.push_back(ENOTDIR);
  if (!nodes_[*node].is_directory && nodes_[*displaced].is_directory) errors.push_back(EISDIR);
  if (state.HasChildren(*displaced)) errors.push_back(ENOTEMPTY);
}

NamespaceModel::ErrorCodes NamespaceModel::GetErrors(const Step& step, const State& state) const {
  ErrorCodes errors;
  if (step.type == StepType::kInsert) {
    AddInsertionErrors(step, step.name, step.node, state, errors);
    return errors;
  }
  const std::optional<Node> node = state.Find(step.name);
  if (!node) errors.push_back(ENOENT);
  if (!state.IsLinked(step.name.directory)) errors.push_back(ESTALE);
  if (step.type == StepType::kRename) AddInsertionErrors(step, step.destination, node, state, errors);
  if (node && step.type == StepType::kUnlink && nodes_[*node].is_directory) errors.push_back(EISDIR);
  if (node && step.type == StepType::kRemoveDirectory) {
    if (!nodes_[*node].is_directory) errors.push_back(ENOTDIR);
    if (state.HasChildren(*node)) errors.push_back(ENOTEMPTY);
  }
  return errors;
}

bool NamespaceModel::IsObserved(Node observed, std::optional<Node> actual) const {
  return actual && (observed == kUnidentifiedNode ? !nodes_[*actual].is_identified : observed == *actual);
}

bool NamespaceModel::Apply(const Step& step, State& state) const {
  if (step.type == StepType::kObserveUnlinked) return !state.IsLinked(step.node);

  if (step.type == StepType::kLookUpParent) {
    const Node directory = step.name.directory;
    return !state.IsLinked(directory) ||
           (step.error_code == 0 && state.FindParent(directory).value_or(kRootNode) == step.node);
  }
  const ErrorCodes errors = GetErrors(step, state);
  if (step.error_code != 0) {
    // Link counts lag, so a link to a file that has just lost its last name may fail or succeed.
    const bool is_target_missing = step.operation->type == OperationType::kLink &&
                                   (step.error_code == ENOENT || step.error_code == ESTALE) &&
                                   !state.IsLinked(step.node);
    return is_target_missing || std::ranges::count(errors, step.error_code) > 0;
  }
  if (!errors.empty()) return false;
  const std::optional<Node> node = state.Find(step.name);
  if (step.type == StepType::kLookUp) return IsObserved(step.node, node);
  if (step.type == StepType::kRename) {
    if (state.Find(step.destination) == node) return true;
    state.Set(step.destination, node);
  }
  state.Set(step.name, step.type == StepType::kInsert ? std::optional(step.node) : std::nullopt);
  return true;
}

}  // namespace mendfs
