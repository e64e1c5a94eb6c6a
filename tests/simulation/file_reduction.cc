#include "simulation/file_reduction.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>

namespace mendfs {
namespace {

using enum OperationType;

constexpr size_t kInitialContent = SIZE_MAX;

// The file counts as an endless array that is zero beyond its size. An access writes or reads `bytes` at
// `begin`, and zeros from there up to `end`.
struct Access {
  char GetByte(uint64_t offset) const { return offset - begin < bytes.size() ? bytes[offset - begin] : '\0'; }
  uint64_t GetDataEnd() const { return begin + bytes.size(); }

  OperationType type = kTruncate;
  size_t step_index = kInitialContent;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  std::string_view bytes;
  // One above the step's event indexes, so that the initial content precedes everything.
  EventIndex call_time = 0;
  EventIndex return_time = 0;
};
using Accesses = std::vector<const Access*>;

Access MakeAccess(const RecordedOperation& operation, size_t step_index) {
  Access access{.type = operation.type,
                .step_index = step_index,
                .begin = operation.offset,
                .call_time = operation.call_index + 1,
                .return_time = HasUnknownOutcome(operation) ? kNoEvent : operation.return_index + 1};
  if (operation.type == kTruncate) return access;
  access.bytes = operation.bytes;
  const bool is_write = operation.type == kWrite || operation.type == kAppend;
  access.end = is_write ? access.GetDataEnd() : access.begin + operation.length;
  return access;
}

// The constraints of one step that observes bytes or the size.
class Observation {
 public:
  explicit Observation(const Access& observer) : observer_(observer) {}

  // Adds one observed value, and returns its sources: those of the `writes` that may be the last one before
  // the observer and supply the value, and the `other_sources` that may precede the observer.
  Accesses AddValue(const Accesses& writes, absl::FunctionRef<bool(const Access*)> supplies_value,
                    Accesses other_sources) {
    EventIndex overwrite_time = 0;
    for (const Access* write : writes) {
      if (write->return_time < observer_.call_time)
        overwrite_time = std::max(overwrite_time, write->call_time);
    }
    Accesses sources = std::move(other_sources);
    for (const Access* write : writes) {
      if (write->return_time >= overwrite_time && supplies_value(write)) sources.push_back(write);
    }
    std::erase_if(sources, [&](const Access* source) { return source->call_time > observer_.return_time; });
    if (sources.empty()) return sources;
    if (sources.size() == 1) sole_sources_.insert(sources.front());
    const EventIndex first_call_time = std::ranges::min(sources, {}, &Access::call_time)->call_time;
    absl::btree_set<const Access*>& overwrites = overwrites_[sources];
    for (const Access* write : writes) {
      if (write->call_time < observer_.return_time && write->return_time > first_call_time &&
          !supplies_value(write))
        overwrites.insert(write);
    }
    return sources;
  }

  void AppendConstraints(std::vector<OrderConstraint>& constraints) const {
    for (const auto& [sources, overwrites] : overwrites_) {
      std::vector<size_t> source_steps;
      for (const Access* source : sources) {
        if (source->step_index != kInitialContent) source_steps.push_back(source->step_index);
      }
      for (const Access* write : overwrites) {
        if (write->return_time >= observer_.call_time && !sole_sources_.contains(write)) {
          constraints.push_back({write->step_index, source_steps, observer_.step_index});
          continue;
        }
        // The write precedes the observer, and therefore the last source.
        for (const size_t step : source_steps) {
          constraints.push_back({step, source_steps, write->step_index});
          std::erase(constraints.back().after, step);
        }
      }
    }
  }

 private:
  const Access& observer_;
  // Each is the only source of some value, and therefore precedes the observer.
  absl::btree_set<const Access*> sole_sources_;
  // By the sources of a value, the writes that must not come between all of them and the observer.
  absl::btree_map<Accesses, absl::btree_set<const Access*>> overwrites_;
};

class Reducer {
 public:
  Reducer(std::string_view initial_bytes, std::vector<FileModel::Step>& steps)
      : steps_(steps), writes_{{.bytes = initial_bytes}} {
    for (size_t index = 0; index < steps.size(); ++index) {
      const RecordedOperation& operation = *steps[index].operation;
      if (!steps[index].is_mutation) {
        if (!operation.attributes) reads_.push_back(MakeAccess(operation, index));
      } else if (operation.type == kAppend && HasUnknownOutcome(operation)) {
        unplaced_appends_.push_back(MakeAccess(operation, index));
      } else if (operation.type != kSetPermissions) {
        writes_.push_back(MakeAccess(operation, index));
        std::ranges::fill(steps[index].written_bytes, FileModel::kUnreadByte);
      }
    }
    SplitIntoCells();
  }

  FileReduction Reduce() {
    FileReduction reduction;
    for (const std::vector<Access>* accesses : {&reads_, &writes_}) {
      for (const Access& access : *accesses) {
        Observation observation(access);
        if ((accesses == &reads_ && !AddBytes(access, observation)) || !AddSize(access, observation))
          return {.unexplained_operation = steps_[access.step_index].operation};
        observation.AppendConstraints(reduction.constraints);
      }
    }
    return reduction;
  }

 private:
  // A range in which the byte of each access is constant. It ends where the next one begins.
  struct Cell {
    uint64_t begin = 0;
    Accesses writes;
  };

  void SplitIntoCells() {
    absl::btree_set<uint64_t> boundaries;
    for (const std::vector<Access>* accesses : {&writes_, &reads_}) {
      for (const Access& access : *accesses) {
        boundaries.insert({access.begin, access.GetDataEnd(), access.end});
        for (size_t index = 1; index < access.bytes.size(); ++index) {
          if (access.bytes[index] != access.bytes[index - 1]) boundaries.insert(access.begin + index);
        }
      }
    }
    for (const uint64_t begin : boundaries) cells_.push_back({begin});
    for (const Access& write : writes_) {
      for (size_t index = FindCell(write.begin); cells_[index].begin < write.end; ++index)
        cells_[index].writes.push_back(&write);
    }
  }

  size_t FindCell(uint64_t begin) const {
    return std::ranges::lower_bound(cells_, begin, {}, &Cell::begin) - cells_.begin();
  }

  Accesses FindUnplacedAppends(std::string_view content) const {
    Accesses appends;
    for (const Access& append : unplaced_appends_) {
      if (append.bytes.find(content) != std::string_view::npos) appends.push_back(&append);
    }
    return appends;
  }

  // Also restores the bytes of their sources. Returns false if a byte has no source.
  bool AddBytes(const Access& read, Observation& observation) {
    for (size_t index = FindCell(read.begin); cells_[index].begin < read.end; ++index) {
      const uint64_t begin = cells_[index].begin;
      const char byte = read.GetByte(begin);
      const auto has_byte = [&](const Access* write) { return write->GetByte(begin) == byte; };
      const Accesses sources =
          observation.AddValue(cells_[index].writes, has_byte, FindUnplacedAppends({&byte, 1}));
      if (sources.empty()) return false;
      for (const Access* source : sources) {
        if (source->type != kWrite && (source->type != kAppend || source->return_time == kNoEvent)) continue;
        std::fill_n(&steps_[source->step_index].written_bytes[begin - source->begin],
                    cells_[index + 1].begin - begin, static_cast<uint8_t>(byte));
      }
    }
    return true;
  }

  // An append observes the size, and so does a read that reaches it. Returns false if it has no source.
  bool AddSize(const Access& observer, Observation& observation) const {
    const bool is_short_read =
        observer.type == kRead && !observer.bytes.empty() && observer.GetDataEnd() < observer.end;
    if (!is_short_read && observer.type != kAppend) return true;
    const uint64_t size = is_short_read ? observer.GetDataEnd() : observer.begin;
    Accesses resizes;
    for (const Access& write : writes_) {
      if (&write != &observer && write.type != kPunchHole && (write.type != kWrite || write.end >= size))
        resizes.push_back(&write);
    }
    const auto has_size = [size](const Access* write) { return write->GetDataEnd() == size; };
    return !observation.AddValue(resizes, has_size, FindUnplacedAppends({})).empty();
  }

  std::vector<FileModel::Step>& steps_;
  std::vector<Access> writes_;  // Truncations and holes write zeros.
  std::vector<Access> reads_;
  std::vector<Access> unplaced_appends_;  // Of unknown outcome, and therefore of unknown offset.
  std::vector<Cell> cells_;               // The last one begins at UINT64_MAX.
};

}  // namespace

FileReduction ReduceFileSteps(std::string_view initial_bytes, std::vector<FileModel::Step>& steps) {
  return Reducer(initial_bytes, steps).Reduce();
}

}  // namespace mendfs
