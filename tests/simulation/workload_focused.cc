// The actions of Workload that aim at one mechanism.
#include "simulation/history_checker.h"
#include "simulation/workload.h"

namespace mendfs {

using enum OperationType;

// Looks a directory up until the kernel may cache its name, and then changes the name.
Task<> Workload::RunBusyPath(Client& client) {
  constexpr size_t kLookupCount = 40;
  if (directories_.empty() || remaining_busy_path_count_ == 0 || client.kernel.expired()) {
    co_await Execute(client, DrawOperation(kMakeDirectory));
    co_return;
  }
  --remaining_busy_path_count_;
  operation_limit_ += kLookupCount;
  const Location location = random_.DrawElement(directories_).location;
  for (size_t index = 0; index < kLookupCount; ++index)
    co_await Execute(client, {.type = kLookUp, .location = location});
  co_await Execute(client, {.type = random_.DrawOneOf({kRename, kRemoveDirectory}),
                            .location = location,
                            .destination = DrawLocation()});
  co_await Execute(client, {.type = kLookUpEntry, .location = location});
}

// The leases expire during the pause, so another client can change the name without a recall. The second
// lookup then offers the outdated entry for renewal when it reads the parent.
Task<> Workload::RunLookupsAroundPause(Client& client) {
  const Location location =
      directories_.empty() ? DrawLocation() : random_.DrawElement(directories_).location;
  co_await Execute(client, {.type = kLookUp, .location = location});
  co_await client.process.host.Sleep(random_.DrawDuration(options_.max_pause / 2, options_.max_pause));
  co_await Execute(client, {.type = kLookUp, .location = location});
}

Task<> Workload::RunHotNamePublication(Client& client) {
  const Location hot_name{kRootId, std::string(kHotName)};
  const char* const infix = random_.DrawOneOf<const char*>({".tmp", "-"});  // The first predicts the rename.
  const Location source{kRootId, fmt::format("{}{}{}", kHotName, infix, ++source_name_count_)};
  const RecordedOperation* creation = co_await Execute(client, {.type = kCreate, .location = source});
  if (!creation->attributes) co_return;
  co_await Execute(client, {.type = kWrite, .file_id = creation->attributes->file_id, .bytes = DrawBytes(8)});
  co_await Execute(client, {.type = kRename, .location = source, .destination = hot_name});
  co_await Execute(client, {.type = kLookUp, .location = random_.DrawChance(0.7) ? hot_name : source});
}

Task<> Workload::RunHotNameLookup(Client& client) {
  const RecordedOperation* lookup =
      co_await Execute(client, {.type = kLookUp, .location = {kRootId, std::string(kHotName)}});
  if (!lookup->attributes) co_return;
  co_await Execute(client,
                   {.type = kRead, .file_id = lookup->attributes->file_id, .length = kMaxAtomicBytes});
}

// Replaces all or most of the content, which makes the earlier blobs garbage.
Task<> Workload::RunOverwrite(Client& client) {
  RecordedOperation write = DrawOperation(kWrite);
  write.offset = 0;
  if (write.type == kWrite) write.bytes.resize(options_.max_write_bytes, write.bytes.back());
  co_await Execute(client, std::move(write));
}

}  // namespace mendfs
