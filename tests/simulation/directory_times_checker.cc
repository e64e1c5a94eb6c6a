#include "simulation/directory_times_checker.h"

#include <algorithm>
#include <map>
#include <string>

namespace mendfs {
namespace {

using enum OperationType;

// The operations that add and remove one name. Either may have an unknown outcome.
struct NameHistory {
  const RecordedOperation* addition = nullptr;
  const RecordedOperation* removal = nullptr;
};

using NameHistories = std::map<std::string, NameHistory>;

NameHistories ListNameHistories(const History& history, FileId directory_id) {
  NameHistories names;
  for (const RecordedOperation& operation : history) {
    if (!IsMutation(operation.type) || (operation.error_code != 0 && !HasUnknownOutcome(operation))) continue;
    if (operation.location.directory_id == directory_id) {
      NameHistory& name = names[operation.location.name];
      (IsCreation(operation.type) ? name.addition : name.removal) = &operation;
    }
    if (operation.type == kRename && operation.destination.directory_id == directory_id)
      names[operation.destination.name].addition = &operation;
  }
  return names;
}

bool HasSucceededBefore(const RecordedOperation* operation, EventIndex index) {
  return operation != nullptr && operation->error_code == 0 && operation->return_index < index;
}

bool WasCalledBefore(const RecordedOperation* operation, EventIndex index) {
  return operation != nullptr && operation->call_index < index;
}

// Returns a change that had returned before `open_index`, and that `listing` lacks.
const RecordedOperation* FindMissedChange(const NameHistories& names, const RecordedOperation& listing,
                                          EventIndex open_index) {
  for (const auto& [name, operations] : names) {
    if (std::ranges::count(listing.entries, name, &DirectoryEntry::name) > 0) {
      if (HasSucceededBefore(operations.removal, open_index)) return operations.removal;
    } else if (HasSucceededBefore(operations.addition, open_index) &&
               !WasCalledBefore(operations.removal, listing.return_index)) {
      return operations.addition;
    }
  }
  return nullptr;
}

// Returns a change that has run entirely between the two events.
const RecordedOperation* FindChangeBetween(const NameHistories& names, EventIndex begin, EventIndex end) {
  for (const auto& [name, operations] : names) {
    for (const RecordedOperation* change : {operations.addition, operations.removal}) {
      if (HasSucceededBefore(change, end) && !WasCalledBefore(change, begin)) return change;
    }
  }
  return nullptr;
}

bool MayChangeBetween(const NameHistories& names, EventIndex begin, EventIndex end) {
  const auto may_overlap = [&](const RecordedOperation* change) {
    return WasCalledBefore(change, end) && !HasSucceededBefore(change, begin);
  };
  return std::ranges::any_of(names, [&](const auto& name) {
    return may_overlap(name.second.addition) || may_overlap(name.second.removal);
  });
}

Result<> CheckNoChangeIsMissed(const NameHistories& names, const TimesObservation& earlier,
                               const RecordedOperation& status, EventIndex open_index) {
  // The two times have independent hashes, so that both collide only once in 2^32 pairs.
  if (earlier.status->attributes->modification_time != status.attributes->modification_time ||
      earlier.status->attributes->change_time != status.attributes->change_time)
    return {};
  const RecordedOperation* change = FindMissedChange(names, *earlier.listing, open_index);
  if (change == nullptr) change = FindChangeBetween(names, earlier.status->return_index, open_index);
  if (change == nullptr) return {};
  return MakeViolation(
      EUCLEAN,
      fmt::format("the times equal those of #{}, which lack {}", earlier.status->number, FormatCall(*change)),
      status);
}

// Both stats follow a read of all shards, and neither read began before `begin`.
Result<> CheckTimeIsStable(const NameHistories& names, const RecordedOperation& earlier,
                           const RecordedOperation& later, EventIndex begin) {
  if (earlier.attributes->modification_time == later.attributes->modification_time ||
      MayChangeBetween(names, begin, later.return_index))
    return {};
  return MakeViolation(
      EUCLEAN, fmt::format("the mtime differs from that of #{} without a change", earlier.number), later);
}

}  // namespace

Result<> CheckDirectoryTimes(const History& history, std::span<const TimesObservation> observations,
                             EventIndex restamp_index) {
  if (observations.empty()) return {};
  const NameHistories names = ListNameHistories(history, observations.front().status->file_id);
  for (const TimesObservation& later : observations) {
    if (!later.open_index) continue;
    for (const TimesObservation& earlier : observations) {
      RETURN_IF_ERROR(CheckNoChangeIsMissed(names, earlier, *later.status, *later.open_index));
      if (!earlier.open_index || earlier.status->return_index > later.status->return_index ||
          later.status->return_index >= restamp_index)
        continue;
      RETURN_IF_ERROR(CheckTimeIsStable(names, *earlier.status, *later.status,
                                        std::min(*earlier.open_index, *later.open_index)));
    }
  }
  return {};
}

}  // namespace mendfs
