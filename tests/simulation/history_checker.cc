#include "simulation/history_checker.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "simulation/file_model.h"
#include "simulation/file_reduction.h"
#include "simulation/hot_name_checker.h"
#include "simulation/linearizability.h"
#include "simulation/namespace_model.h"

namespace mendfs {
namespace {

using Node = NamespaceModel::Node;
using StepType = NamespaceModel::StepType;
using enum OperationType;

template <typename Model>
Result<> CheckSteps(std::string_view subject, const Model& model, std::vector<typename Model::Step> steps,
                    typename Model::State initial_state,
                    const std::vector<OrderConstraint>& constraints = {}) {
  const std::optional<Counterexample> counterexample =
      LinearizabilitySearch<Model>(model, std::move(steps), constraints)
          .FindCounterexample(std::move(initial_state));
  if (!counterexample) return {};
  return MakeViolation(counterexample->is_proven ? EILSEQ : E2BIG,
                       fmt::format("no linearization of {}{}", subject,
                                   counterexample->is_proven ? "" : " within the search limit"),
                       *counterexample->operation);
}

class HistoryChecker {
 public:
  HistoryChecker(const History& history, FileId root_id)
      : history_(history), traits_(history.size() + 1), nodes_({{root_id, NamespaceModel::kRootNode}}) {
    traits_[NamespaceModel::kRootNode] = {.is_directory = true, .is_identified = true};
  }

  Result<> Check() {
    for (const RecordedOperation& operation : history_) RETURN_IF_ERROR(RegisterIdentifiers(operation));
    for (const RecordedOperation& operation : history_) RETURN_IF_ERROR(AddSteps(operation));
    if (const auto hot_name = name_indexes_.find(std::string(kHotName)); hot_name != name_indexes_.end()) {
      RETURN_IF_ERROR(CheckHotName(name_steps_, {.name_index = hot_name->second}));
    } else {
      RETURN_IF_ERROR(CheckSteps("names", NamespaceModel(traits_), std::move(name_steps_), {}));
    }
    for (auto& [node, steps] : file_steps_) {
      const RecordedOperation& creation = history_[node - 1];
      const uint32_t type = creation.type == kMakeSymlink ? S_IFLNK : S_IFREG;
      const FileReduction reduction = ReduceFileSteps(creation.bytes, steps);
      if (reduction.unexplained_operation != nullptr)
        return MakeViolation(EILSEQ, "no linearization of content", *reduction.unexplained_operation);
      RETURN_IF_ERROR(
          CheckSteps("content", FileModel(), std::move(steps),
                     {RunLengthBytes(FileModel::WidenBytes(creation.bytes)), creation.permissions, type},
                     reduction.constraints));
    }
    return {};
  }

 private:
  // Numbers the names, and checks that file ids and creating operations correspond one to one.
  Result<> RegisterIdentifiers(const RecordedOperation& operation) {
    traits_[operation.number].is_directory = operation.type == kMakeDirectory;
    for (const std::string& name : {operation.location.name, operation.destination.name}) {
      name_indexes_.try_emplace(name, name_indexes_.size());
    }
    if (!operation.attributes) return {};
    const uint32_t node = operation.attributes->group_id;
    const bool is_plausible = IsCreation(operation.type) ? node == operation.number
                                                         : node == 0 || (node <= history_.size() &&
                                                                         IsCreation(history_[node - 1].type));
    if (!is_plausible) return MakeViolation(EILSEQ, "the attributes belong to another file", operation);
    const auto [position, is_new] = nodes_.try_emplace(operation.attributes->file_id, node);
    if (position->second != node || (is_new && std::exchange(traits_[node].is_identified, true))) {
      return MakeViolation(EILSEQ, "file ids and files do not correspond one to one", operation);
    }
    return {};
  }

  Node GetNode(FileId file_id) const {
    const auto position = nodes_.find(file_id);
    return position == nodes_.end() ? NamespaceModel::kUnidentifiedNode : position->second;
  }

  NamespaceModel::Name GetName(const Location& location) const {
    return {GetNode(location.directory_id), name_indexes_.at(location.name)};
  }

  Result<> AddSteps(const RecordedOperation& operation) {
    if (IsAvailabilityError(operation.error_code) && !HasUnknownOutcome(operation)) return {};
    if (operation.attributes && !IsByFileId(operation.type))
      AddFileStep(operation.attributes->file_id, {&operation, false});
    if (operation.type == kList) return AddListingSteps(operation);
    if (operation.location.name == "..") {
      if (!MayOverlapMove(operation))
        name_steps_.emplace_back(MakeNameStep(operation)).type = StepType::kLookUpParent;
    } else if (!IsByFileId(operation.type)) {
      name_steps_.push_back(MakeNameStep(operation));
    } else if (operation.error_code == ESTALE) {
      name_steps_.push_back(
          {.operation = &operation, .type = StepType::kObserveUnlinked, .node = GetNode(operation.file_id)});
    } else if (operation.error_code != 0 && operation.error_code != EIO) {
      return MakeViolation(EILSEQ, "unexpected error", operation);
    } else {
      AddFileStep(operation.file_id, {&operation, IsMutation(operation.type)});
    }
    return {};
  }

  // ".." follows a move at some time before the move returns, and not at its commit point.
  bool MayOverlapMove(const RecordedOperation& lookup) const {
    return std::ranges::any_of(history_, [&](const RecordedOperation& other) {
      return other.type == kRename && other.location.directory_id != other.destination.directory_id &&
             other.call_index < lookup.return_index &&
             (HasUnknownOutcome(other) || other.return_index > lookup.call_index);
    });
  }

  void AddFileStep(FileId file_id, FileModel::Step step) {
    const Node node = GetNode(file_id);
    if (!traits_.at(node).is_directory) file_steps_[node].push_back(std::move(step));
  }

  NamespaceModel::Step MakeNameStep(const RecordedOperation& operation) const {
    const int error_code = HasUnknownOutcome(operation) ? 0 : operation.error_code;
    NamespaceModel::Step step{.operation = &operation,
                              .is_mutation = IsMutation(operation.type) && error_code == 0,
                              .name = GetName(operation.location),
                              .node = GetNode(operation.file_id),
                              .error_code = error_code};
    if (operation.attributes) step.node = GetNode(operation.attributes->file_id);
    if (IsCreation(operation.type)) step.node = operation.number;
    if (IsCreation(operation.type) || operation.type == kLink) step.type = StepType::kInsert;
    if (operation.type == kUnlink) step.type = StepType::kUnlink;
    if (operation.type == kRemoveDirectory) step.type = StepType::kRemoveDirectory;
    if (operation.type == kRename) step.type = StepType::kRename;
    if (operation.type == kRename) step.destination = GetName(operation.destination);
    step.replaces =
        (operation.type == kRename || operation.type == kPublish) && operation.mode == RenameMode::kReplace;
    return step;
  }

  // A listing is not atomic: it counts as one lookup of every name, each at some instant of the call.
  Result<> AddListingSteps(const RecordedOperation& operation) {
    if (operation.error_code != 0) return MakeViolation(EILSEQ, "unexpected error", operation);
    size_t listed_count = 0;
    for (const auto& [name, name_index] : name_indexes_) {
      const auto entry = std::ranges::find(operation.entries, name, &DirectoryEntry::name);
      const bool is_listed = entry != operation.entries.end();
      listed_count += is_listed ? 1 : 0;
      name_steps_.push_back({.operation = &operation,
                             .name = {GetNode(operation.location.directory_id), name_index},
                             .node = is_listed ? GetNode(entry->file_id) : NamespaceModel::kRootNode,
                             .error_code = is_listed ? 0 : ENOENT});
    }
    if (listed_count == operation.entries.size()) return {};
    return MakeViolation(EILSEQ, "a listed name is repeated or was never created", operation);
  }

  const History& history_;
  std::vector<NamespaceModel::NodeTraits> traits_;
  std::map<FileId, Node> nodes_;
  std::map<std::string, uint16_t> name_indexes_;
  std::vector<NamespaceModel::Step> name_steps_;
  std::map<Node, std::vector<FileModel::Step>> file_steps_;
};

}  // namespace

Result<> CheckHistory(const History& history, FileId root_id) {
  MENDFS_CHECK(history.size() < NamespaceModel::kUnidentifiedNode);
  return HistoryChecker(history, root_id).Check();
}

}  // namespace mendfs
