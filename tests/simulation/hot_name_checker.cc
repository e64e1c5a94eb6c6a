#include "simulation/hot_name_checker.h"

#include <algorithm>
#include <map>

namespace mendfs {
namespace {

using Name = NamespaceModel::Name;
using Node = NamespaceModel::Node;
using Step = NamespaceModel::Step;
using StepType = NamespaceModel::StepType;

// The rename of one file and the lookups that returned it. They are adjacent in every linearization.
struct Cluster {
  const RecordedOperation* rename = nullptr;
  const RecordedOperation* last_called = nullptr;
  EventIndex first_return = kNoEvent;

  void Add(const RecordedOperation& operation) {
    if (last_called == nullptr || operation.call_index > last_called->call_index) last_called = &operation;
    if (!HasUnknownOutcome(operation)) first_return = std::min(first_return, operation.return_index);
  }
  bool MustPrecede(const Cluster& other) const {
    return other.last_called != nullptr && first_return < other.last_called->call_index;
  }
};

class HotNameChecker {
 public:
  explicit HotNameChecker(Name hot_name) : hot_name_(hot_name) {}

  Result<> Check(std::span<const Step> steps) {
    for (const Step& step : steps) RETURN_IF_ERROR(AddChange(step));
    for (const Step& step : steps) {
      if (step.type == StepType::kLookUp && step.name == hot_name_) RETURN_IF_ERROR(AddLookup(step));
    }
    for (const Step& step : steps) {
      if (step.type == StepType::kLookUp && step.name != hot_name_) RETURN_IF_ERROR(CheckSource(step));
    }
    // The order between clusters is an interval order, so any cycle contains one of length two.
    for (const auto& [node, cluster] : clusters_) {
      if (cluster.MustPrecede(absence_))
        return MakeViolation(EILSEQ, "the hot name was absent after a rename", *absence_.last_called);
      for (const auto& [other_node, other] : clusters_) {
        if (node != other_node && cluster.MustPrecede(other) && other.MustPrecede(cluster))
          return MakeViolation(EILSEQ, "the hot name returned to a replaced file", *cluster.last_called);
      }
    }
    return {};
  }

 private:
  Result<> AddChange(const Step& step) {
    if (step.type != StepType::kInsert && step.type != StepType::kRename) return {};
    if (step.error_code != 0) return MakeViolation(EILSEQ, "unexpected error", *step.operation);
    if (step.type == StepType::kInsert) {
      creations_[step.name] = step.operation;
      return {};
    }
    Cluster& cluster = clusters_[creations_.at(step.name)->number];
    cluster.rename = step.operation;
    cluster.Add(*step.operation);
    return {};
  }

  Result<> AddLookup(const Step& step) {
    const RecordedOperation& lookup = *step.operation;
    if (step.error_code == ENOENT) {
      absence_.Add(lookup);
      return {};
    }
    const auto cluster = clusters_.find(step.node);
    if (step.error_code != 0 || cluster == clusters_.end() ||
        lookup.return_index < cluster->second.rename->call_index)
      return MakeViolation(EILSEQ, "no rename explains the hot name", lookup);
    cluster->second.Add(lookup);
    return {};
  }

  Result<> CheckSource(const Step& step) const {
    const RecordedOperation& lookup = *step.operation;
    const auto creation = creations_.find(step.name);
    if (creation == creations_.end() || creation->second->error_code != 0 ||
        lookup.call_index < creation->second->return_index)
      return {};
    const auto cluster = clusters_.find(creation->second->number);
    const bool may_be_renamed =
        cluster != clusters_.end() && cluster->second.rename->call_index < lookup.return_index;
    const bool must_be_renamed = may_be_renamed && cluster->second.first_return < lookup.call_index;
    if (step.error_code == 0 ? !must_be_renamed : may_be_renamed) return {};
    return MakeViolation(EILSEQ, "a source name contradicts its rename", lookup);
  }

  Name hot_name_;
  std::map<Name, const RecordedOperation*> creations_;
  std::map<Node, Cluster> clusters_;
  Cluster absence_;
};

}  // namespace

Result<> CheckHotName(std::span<const Step> steps, Name hot_name) {
  return HotNameChecker(hot_name).Check(steps);
}

}  // namespace mendfs
