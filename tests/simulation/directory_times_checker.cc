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

}  // namespace

Result<> CheckDirectoryTimes(const History& history, std::span<const TimesObservation> observations) {
  if (observations.empty()) return {};
  const NameHistories names = ListNameHistories(history, observations.front().status->file_id);
  for (const TimesObservation& later : observations) {
    if (!later.open_index) continue;
    for (const TimesObservation& earlier : observations) {
      // The two times have independent hashes, so that both collide only once in 2^32 pairs.
      if (earlier.status->attributes->modification_time != later.status->attributes->modification_time ||
          earlier.status->attributes->change_time != later.status->attributes->change_time)
        continue;
      const RecordedOperation* change = FindMissedChange(names, *earlier.listing, *later.open_index);
      if (change == nullptr) continue;
      return MakeViolation(EUCLEAN,
                           fmt::format("the times equal those of #{}, whose listing lacks {}",
                                       earlier.status->number, FormatCall(*change)),
                           *later.status);
    }
  }
  return {};
}

}  // namespace mendfs
