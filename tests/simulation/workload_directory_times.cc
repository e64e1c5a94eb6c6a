// The actions of Workload for Focus::kDirectoryTimes.
#include "base/task_group.h"
#include "client/directory/read_shards.h"
#include "simulation/workload.h"

namespace mendfs {

using enum OperationType;

Task<bool> Workload::FindWatchedDirectory(Client& client) {
  if (watched_directory_id_ != 0) co_return true;
  const Location location{kRootId, "watched"};
  co_await Execute(client, {.type = kMakeDirectory,
                            .location = location,
                            .length = random_.DrawOneOf<uint32_t>({1, 1, 2}),
                            .permissions = ACCESSPERMS});
  const RecordedOperation* lookup = co_await Execute(client, {.type = kLookUp, .location = location});
  if (!lookup->attributes) co_return false;
  // Gives the change time a hash of its own.
  const FileId directory_id = lookup->attributes->file_id;
  const RecordedOperation* change = co_await Execute(
      client, {.type = kSetPermissions, .file_id = directory_id, .permissions = ACCESSPERMS});
  if (change->error_code == 0) watched_directory_id_ = directory_id;
  co_return change->error_code == 0;
}

Task<> Workload::RunNameChanges(Client& client) {
  if (!co_await FindWatchedDirectory(client)) co_return;
  const auto make_location = [&](FileId directory_id) {
    return Location{directory_id, fmt::format("n{}", ++source_name_count_)};
  };
  for (auto count = random_.DrawOneOf<size_t>({1, 1, 10}); count > 0; --count) {
    RecordedOperation request{.type = random_.DrawOneOf({kCreate, kCreate, kMakeDirectory}),
                              .location = make_location(watched_directory_id_),
                              .permissions = ACCESSPERMS};
    if (!removals_.empty() && random_.DrawChance(0.4)) {
      std::swap(removals_[random_.DrawBelow(removals_.size())], removals_.back());
      request = std::move(removals_.back());
      removals_.pop_back();
    }
    const RecordedOperation* change = co_await Execute(client, std::move(request));
    const Location& added = change->type == kRename ? change->destination : change->location;
    if (change->error_code != 0 || added.directory_id != watched_directory_id_ || change->type == kUnlink ||
        change->type == kRemoveDirectory)
      continue;
    const bool is_directory = change->type == kMakeDirectory;
    const FileId destination_id = is_directory || random_.DrawChance(0.6) ? kRootId : watched_directory_id_;
    RecordedOperation removal{.type = is_directory ? kRemoveDirectory : kUnlink, .location = added};
    if (random_.DrawChance(0.6))
      removal = {.type = kRename, .location = added, .destination = make_location(destination_id)};
    removals_.push_back(std::move(removal));
  }
}

// A frozen holder of a lease delays a stamped change until later ones have been observed.
Task<> Workload::RunOvertakenRemoval(Client& client) {
  if (!co_await FindWatchedDirectory(client) || lease_holder_ == nullptr) co_return;
  SimulatedClient& holder = *std::exchange(lease_holder_, nullptr);
  const auto make_location = [&] {
    return Location{watched_directory_id_, fmt::format("n{}", ++source_name_count_)};
  };
  const Location location = make_location();
  co_await Execute(client,
                   {.type = kMakeDirectory, .location = location, .length = 1, .permissions = ACCESSPERMS});
  co_await Execute(client, {.type = kLookUp, .location = location});
  co_await client.process.host.Sleep(2 * timing_.client_settle_delay);
  const auto look_up = [](Session& session, Location location) -> Task<> {
    std::ignore = co_await LookUpEntry(session, {}, location);
  };
  holder.tasks.Spawn(look_up(holder.GetSession(), location));
  co_await client.process.host.Sleep(2ms);
  holder.host.SetFrozen(true);
  TaskGroup removal(client.process.host);
  const auto remove = [&]() -> Task<> {
    co_await Execute(client, {.type = kRemoveDirectory, .location = location});
  };
  removal.Spawn(remove());
  co_await client.process.host.Sleep(random_.DrawDuration(2ms, 6ms));
  const auto later_change_count = random_.DrawOneOf<size_t>({1, 8});
  for (size_t index = 0; index < later_change_count; ++index)
    co_await Execute(client, {.type = kCreate, .location = make_location()});
  co_await RunTimesObservation(client);
  holder.host.SetFrozen(false);
  co_await removal.WaitForAll();
  co_await RunTimesObservation(client);
  lease_holder_ = &holder;
}

Task<> Workload::RunTimesObservation(Client& client) {
  if (!co_await FindWatchedDirectory(client)) co_return;
  const FileId directory_id = watched_directory_id_;
  TimesObservation observation;
  if (random_.DrawChance(0.7)) {
    const EventIndex open_index = recorder_.GetNextEventIndex();
    if (co_await ReadAvailableShards(client.process.GetSession(), directory_id))
      observation.open_index = open_index;
  }
  observation.status = co_await Execute(client, {.type = kGetAttributes, .file_id = directory_id});
  observation.listing = co_await Execute(client, {.type = kList, .location = {directory_id}});
  if (observation.status->attributes && observation.status->type == kGetAttributes &&
      observation.listing->error_code == 0)
    observations_.push_back(observation);
}

}  // namespace mendfs
