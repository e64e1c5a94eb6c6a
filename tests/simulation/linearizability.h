// A search for a sequential order that explains a concurrent history.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <numeric>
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

// The mutation `step` cannot follow all steps of `after` unless it also follows `until`. All are indexes of
// steps.
struct OrderConstraint {
  size_t step = 0;
  std::vector<size_t> after;
  size_t until = 0;
};

struct SearchLimits {
  size_t configuration_count = 10'000'000;
  size_t queue_bytes = size_t{1} << 30U;
};

// A Model has:
//   State, with `uint64_t GetHash() const` and `size_t GetHeapBytes() const`;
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

  LinearizabilitySearch(Model model, std::vector<Step> steps,
                        const std::vector<OrderConstraint>& constraints = {})
      : model_(std::move(model)), constraints_(steps.size()) {
    std::vector<size_t> order(steps.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](size_t index) { return GetEndIndex(steps[index]); });
    std::vector<size_t> ranks(steps.size());
    for (const size_t index : order) {
      ranks[index] = steps_.size();
      steps_.push_back(std::move(steps[index]));
    }
    for (OrderConstraint constraint : constraints) {
      for (size_t& index : constraint.after) index = ranks[index];
      constraint.until = ranks[constraint.until];
      constraints_[ranks[constraint.step]].push_back(std::move(constraint));
    }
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
  std::optional<Counterexample> FindCounterexample(State initial_state, SearchLimits limits = {}) {
    Push({.state = std::move(initial_state), .is_applied = std::vector<bool>(steps_.size())});
    while (longest_prefix_ < candidates_.size()) {
      if (queue_.empty() || visited_.size() > limits.configuration_count ||
          queue_bytes_ > limits.queue_bytes) {
        return Counterexample{steps_[longest_prefix_].operation, queue_.empty()};
      }
      std::ranges::pop_heap(queue_, {}, GetPriority);
      const Configuration configuration = std::move(queue_.back());
      queue_.pop_back();
      queue_bytes_ -= configuration.CountBytes();
      PushSuccessors(configuration);
    }
    return std::nullopt;
  }

 private:
  static constexpr int64_t kUnknownOutcomePenalty = 8;

  struct Configuration {
    size_t CountBytes() const { return sizeof(Configuration) + state.GetHeapBytes() + is_applied.size() / 8; }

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
    queue_bytes_ += configuration.CountBytes();
    queue_.push_back(std::move(configuration));
    std::ranges::push_heap(queue_, {}, GetPriority);
  }

  bool IsBlocked(const Configuration& configuration, size_t index) const {
    const auto is_applied = [&](size_t other) { return configuration.is_applied[other]; };
    return std::ranges::any_of(constraints_[index], [&](const OrderConstraint& constraint) {
      return !is_applied(constraint.until) && std::ranges::all_of(constraint.after, is_applied);
    });
  }

  void PushSuccessors(const Configuration& configuration) {
    for (const size_t index : candidates_[configuration.prefix_length]) {
      if (!steps_[index].is_mutation || configuration.is_applied[index] || IsBlocked(configuration, index))
        continue;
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

  Model model_;
  std::vector<Step> steps_;  // In the order of their returns; the optional ones come last.
  std::vector<std::vector<OrderConstraint>> constraints_;  // By step.
  std::vector<uint64_t> step_hashes_;
  // For each mandatory step: itself and the later steps that were called before it returned.
  std::vector<std::vector<size_t>> candidates_;
  std::vector<Configuration> queue_;
  size_t queue_bytes_ = 0;
  absl::flat_hash_set<uint64_t> visited_;
  size_t longest_prefix_ = 0;
};

}  // namespace mendfs
