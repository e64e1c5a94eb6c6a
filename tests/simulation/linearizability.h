// A search for a sequential order that explains a concurrent history.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <tuple>
#include <utility>
#include <vector>

#include "simulation/history.h"

namespace mendfs {

struct Counterexample {
  // The operation of the earliest step that no explored order explains.
  const RecordedOperation* operation = nullptr;
  // False if the search stopped at its limit.
  bool is_proven = false;
};

// A Model has:
//   State, with `uint64_t GetHash() const`;
//   Step, with `const RecordedOperation* operation` and `bool is_mutation`;
//   `bool Apply(const Step&, State&) const`, which returns whether the step's result is possible in the
//   state. It changes the state only for a mutation. A mutation of unknown outcome is optional.
//
// The search is best-first. An observation is taken as soon as it matches, which loses no order. Applying a
// mutation of unknown outcome has a penalty, so that other nearby explanations are tried first.
template <typename Model>
class LinearizabilitySearch {
 public:
  using State = typename Model::State;
  using Step = typename Model::Step;

  LinearizabilitySearch(const Model& model, std::vector<Step> steps)
      : model_(model), steps_(std::move(steps)) {
    std::ranges::sort(steps_, {}, GetEndIndex);
    std::mt19937_64 engine;  // NOLINT(cert-msc*): the hashes must be reproducible.
    for (size_t index = 0; index < steps_.size(); ++index) {
      step_hashes_.push_back(engine());
      const EventIndex end_index = GetEndIndex(steps_[index]);
      if (end_index == kNoEvent) continue;
      std::vector<size_t>& candidates = candidates_.emplace_back();
      for (size_t other = index; other < steps_.size(); ++other) {
        if (steps_[other].operation->call_index < end_index) candidates.push_back(other);
      }
    }
  }

  // Returns nothing if the steps are linearizable from `initial_state`.
  std::optional<Counterexample> FindCounterexample(State initial_state) {
    Push({.state = std::move(initial_state), .is_applied = std::vector<bool>(steps_.size())});
    while (longest_prefix_ < candidates_.size()) {
      if (queue_.empty() || visited_.size() > kMaxConfigurationCount) {
        return Counterexample{steps_[longest_prefix_].operation, queue_.empty()};
      }
      std::ranges::pop_heap(queue_, {}, GetPriority);
      const Configuration configuration = std::move(queue_.back());
      queue_.pop_back();
      PushSuccessors(configuration);
    }
    return std::nullopt;
  }

 private:
  static constexpr size_t kMaxConfigurationCount = 10'000'000;
  static constexpr int64_t kUnknownOutcomePenalty = 8;

  struct Configuration {
    State state;
    std::vector<bool> is_applied;
    uint64_t applied_hash = 0;
    size_t prefix_length = 0;  // All earlier steps are applied.
    int64_t penalty = 0;
    int64_t early_count = 0;  // Mutations that were applied before they had to be.
  };

  static EventIndex GetEndIndex(const Step& step) {
    return step.is_mutation && HasUnknownOutcome(*step.operation) ? kNoEvent : step.operation->return_index;
  }

  static auto GetPriority(const Configuration& configuration) {
    return std::tuple(static_cast<int64_t>(configuration.prefix_length) - configuration.penalty,
                      -configuration.early_count);
  }

  void MarkApplied(Configuration& configuration, size_t index) const {
    configuration.is_applied[index] = true;
    configuration.applied_hash ^= step_hashes_[index];
  }

  void ApplyObservations(Configuration& configuration) const {
    size_t& prefix_length = configuration.prefix_length;
    for (; prefix_length < candidates_.size(); ++prefix_length) {
      for (const size_t index : candidates_[prefix_length]) {
        if (!steps_[index].is_mutation && !configuration.is_applied[index] &&
            model_.Apply(steps_[index], configuration.state)) {
          MarkApplied(configuration, index);
        }
      }
      if (!configuration.is_applied[prefix_length]) return;
    }
  }

  void Push(Configuration configuration) {
    ApplyObservations(configuration);
    longest_prefix_ = std::max(longest_prefix_, configuration.prefix_length);
    if (!visited_.insert(configuration.applied_hash ^ configuration.state.GetHash()).second) return;
    queue_.push_back(std::move(configuration));
    std::ranges::push_heap(queue_, {}, GetPriority);
  }

  void PushSuccessors(const Configuration& configuration) {
    for (const size_t index : candidates_[configuration.prefix_length]) {
      if (!steps_[index].is_mutation || configuration.is_applied[index]) continue;
      Configuration successor = configuration;
      if (!model_.Apply(steps_[index], successor.state)) continue;
      if (index >= candidates_.size()) {
        if (successor.state.GetHash() == configuration.state.GetHash()) continue;
        successor.penalty += kUnknownOutcomePenalty;
      }
      if (index != configuration.prefix_length) ++successor.early_count;
      MarkApplied(successor, index);
      Push(std::move(successor));
    }
  }

  const Model& model_;
  std::vector<Step> steps_;  // In the order of their returns; the optional ones come last.
  std::vector<uint64_t> step_hashes_;
  // For each mandatory step: itself and the later steps that were called before it returned.
  std::vector<std::vector<size_t>> candidates_;
  std::vector<Configuration> queue_;
  absl::flat_hash_set<uint64_t> visited_;
  size_t longest_prefix_ = 0;
};

}  // namespace mendfs
