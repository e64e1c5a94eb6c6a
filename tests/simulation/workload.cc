#include "simulation/workload.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <bit>
#include <set>
#include <utility>

namespace mendfs {
namespace {

using enum OperationType;

// The orders of concurrent writes multiply in the linearizability search until a read decides them. The files
// are read once the changes since the last such read, times the number of tasks, reach this cost.
constexpr size_t kMaxUnreadChangeCost = 80;

template <typename T>
void AddBounded(std::deque<T>& values, T value, size_t size_limit) {
  values.push_back(std::move(value));
  if (values.size() > size_limit) values.pop_front();
}

RecordedOperation MakeRename(Location source, Location destination) {
  return {.type = kRename, .location = std::move(source), .destination = std::move(destination)};
}

}  // namespace

Workload::Workload(Simulation& simulation, SimulatedCluster& cluster, const Scenario& scenario,
                   Recorder& recorder, Signal& mutation_started)
    : random_(simulation.GetRandom()),
      options_(scenario.workload),
      fault_level_(scenario.fault_level),
      timing_(scenario.cluster.timing),
      silences_(simulation),
      recorder_(recorder),
      mutation_started_(mutation_started),
      operation_limit_(options_.operation_count),
      allows_scattered_writes_(random_.DrawChance(0.1)) {
  DrawActions();
  for (size_t index = 0; index < options_.client_count; ++index) {
    clients_.push_back({cluster.AddClient(fmt::format("c{}", index))});
  }
  if (options_.focus == Focus::kDirectoryTimes) lease_holder_ = &cluster.AddClient("holder");
  if (options_.has_virtual_machine) {
    clients_.front().process.host.MakeVirtual();
    clients_.front().process.GetSession().reader.DisableLeases();
  }
  for (Client& client : clients_) StartClient(client);
}

void Workload::DrawActions() {
  if (options_.focus == Focus::kHotName) {
    actions_ = {&Workload::RunHotNamePublication, &Workload::RunHotNameLookup};
    action_weights_ = {2, 1};
    return;
  }
  if (options_.focus == Focus::kOneFile) {
    actions_ = {random_.DrawOneOf<Action>({&Workload::RunOverwrite, &Workload::RunSingleOperation<kAppend>}),
                &Workload::RunSingleOperation<kRead>};
    action_weights_ = {5, 1};
    return;
  }
  if (options_.focus == Focus::kPieces) {
    actions_ = {&Workload::RunPieceWrites,
                &Workload::RunFramePublication,
                &Workload::RunSingleOperation<kAppend>,
                &Workload::RunSingleOperation<kRead>,
                &Workload::RunSequentialRead,
                &Workload::RunSingleOperation<kPunchHole>};
    action_weights_ = {6, 2, 2, 6, 1, 1};
    allows_long_piece_sequence_ = random_.DrawChance(0.2);
    return;
  }
  if (options_.focus == Focus::kDirectoryTimes) {
    actions_ = {&Workload::RunNameChanges, &Workload::RunTimesObservation, &Workload::RunOvertakenRemoval};
    action_weights_ = {1, random_.DrawOneOf<uint32_t>({1, 4}), 1};
    return;
  }
  if (options_.focus == Focus::kDirectoryLeases) {
    actions_ = {&Workload::RunLookupsAroundPause, &Workload::RunDirectoryMove,
                &Workload::RunSingleOperation<kRemoveDirectory>, &Workload::RunBusyPath};
    action_weights_ = {4, 4, 1, 2};
    remaining_busy_path_count_ = 6;
    return;
  }
  actions_ = [&]<size_t... kTypes>(std::index_sequence<kTypes...>) {
    return std::vector<Action>{&Workload::RunSingleOperation<static_cast<OperationType>(kTypes)>...,
                               &Workload::RunFramePublication,
                               &Workload::RunSwap,
                               &Workload::RunDirectoryMove,
                               &Workload::RunOpenHandle,
                               &Workload::RunListingWithLookups,
                               &Workload::RunPolling,
                               &Workload::RunBusyPath,
                               &Workload::RunSequentialRead,
                               &Workload::RunScatteredWrites};
  }(std::make_index_sequence<kOperationTypeCount>());
  action_weights_ = DrawWeights(random_, actions_.size());
  if (options_.favors_open_files) {
    actions_.insert(actions_.end(), {&Workload::RunFramePublication, &Workload::RunOpenHandle});
    action_weights_.insert(action_weights_.end(), {30, 30});
    remaining_long_handle_count_ = 6;
  } else if (random_.DrawChance(0.25)) {
    // Without operations on names, all clients keep working on the first few files.
    std::fill_n(action_weights_.begin(), static_cast<size_t>(kGetAttributes), 0);
    std::fill(action_weights_.begin() + kOperationTypeCount, action_weights_.end() - 2, 0);
    action_weights_[static_cast<size_t>(kWrite)] += 3;
    action_weights_[static_cast<size_t>(kRead)] += 1;
  }
}

Workload::~Workload() {
  for (Client& client : clients_) client.process.tasks.CancelAll();
}

void Workload::StartClient(Client& client) {
  // Half of the clients resemble a mount.
  if (Session& session = client.process.GetSession();
      session.reader.UsesLeases() && session.proposer.GetId() % 2 == 0)
    session.proposer.write_leases.Enable();
  const uint64_t block_bytes = std::bit_ceil(options_.max_write_bytes) / random_.DrawOneOf<uint64_t>({1, 8});
  client.process.GetSession().read_cache.limits = {
      .block_bytes = block_bytes,
      .min_readahead_bytes = 2 * block_bytes,
      .max_chunk_bytes = 4 * block_bytes,
      .max_readahead_bytes = 16 * block_bytes,
      .capacity_bytes = random_.DrawOneOf<uint64_t>({8, 1024}) * block_bytes};
  for (auto& [file_id, file] : new_files_) {
    if (file.creator == &client) file.creator = nullptr;
  }
  const auto kernel =
      options_.has_kernel_caches ? std::make_shared<KernelCache>(client.process.GetSession()) : nullptr;
  client.kernel = kernel;
  for (size_t index = 0; index < options_.tasks_per_client; ++index) {
    client.process.tasks.Spawn(RunTask(client, kernel));
  }
}

bool Workload::IsFinished() const {
  return std::ranges::all_of(clients_, [](const Client& client) { return client.process.tasks.IsEmpty(); });
}

Duration Workload::DrawPause() {
  return random_.DrawDuration(10us, silences_.GetTime() > kMaxInjectionTime ? 1ms : options_.max_pause);
}

Task<> Workload::RunTask(Client& client, std::shared_ptr<KernelCache> /*kernel*/) {
  while (HasOperationsLeft()) {
    if (wait_for_turn) co_await wait_for_turn();
    const bool pauses = random_.DrawChance(options_.pause_probability);
    co_await client.process.host.Sleep(pauses ? DrawPause() : 0us);
    co_await (this->*actions_[random_.DrawWeightedIndex(action_weights_)])(client);
    if (unread_change_count_ * clients_.size() * options_.tasks_per_client < kMaxUnreadChangeCost) continue;
    unread_change_count_ = 0;
    for (const FileId file_id : std::set(files_.begin(), files_.end())) {
      co_await Execute(client, {.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
    }
  }
}

Task<const RecordedOperation*> Workload::Execute(Client& client, RecordedOperation request) {
  for (const FileId file_id :
       {request.file_id, request.location.directory_id, request.destination.directory_id}) {
    const auto file = new_files_.find(file_id);
    if (file == new_files_.end() || file->second.creator == &client) continue;
    const RecordedOperation* lookup =
        co_await Execute(client, {.type = kLookUp, .location = file->second.location});
    if (IsAvailabilityError(lookup->error_code)) co_return lookup;
    new_files_.erase(file_id);
  }
  if (IsMutation(request.type)) mutation_started_.NotifyAll();
  const std::shared_ptr<KernelCache> kernel = client.kernel.lock();
  const RecordedOperation* operation =
      co_await recorder_.Execute(client.process.GetSession(), std::move(request), kernel.get());
  const bool is_excused = fault_level_ == FaultLevel::kUnrestricted || client.was_frozen;
  if (IsAvailabilityError(operation->error_code) && !is_excused && availability_) {
    availability_ =
        MakeViolation(EAGAIN, "an operation failed although no outage exceeded its timeout", *operation);
  }
  if (IsCreation(operation->type) && operation->attributes) {
    new_files_[operation->attributes->file_id] = {&client, operation->location};
  }
  UpdateWorkingSets(*operation);
  co_return operation;
}

// Only a file id that came with its attributes is used, because the checker identifies files by them.
void Workload::UpdateWorkingSets(const RecordedOperation& operation) {
  if (operation.error_code == ESTALE && IsByFileId(operation.type)) std::erase(files_, operation.file_id);
  if (operation.error_code == ENOENT && IsCreation(operation.type)) {
    std::erase_if(directories_, [&](const Directory& directory) {
      return directory.file_id == operation.location.directory_id;
    });
  }
  if (operation.error_code != 0) return;
  if (IsByFileId(operation.type) && IsMutation(operation.type)) ++unread_change_count_;
  const size_t size_limit = options_.working_set_size;
  if (operation.type == kRename) {
    AddBounded(occupied_locations_, operation.destination, size_limit);
    for (Directory& directory : directories_) {
      if (directory.location.directory_id == operation.location.directory_id &&
          directory.location.name == operation.location.name) {
        directory.location = operation.destination;
      }
    }
  }
  if (!operation.attributes || IsByFileId(operation.type)) return;
  AddBounded(occupied_locations_, operation.location, size_limit);
  const FileId file_id = operation.attributes->file_id;
  if (S_ISDIR(operation.attributes->mode)) {
    AddBounded(directories_, {file_id, operation.location}, size_limit);
  } else {
    AddBounded(S_ISLNK(operation.attributes->mode) ? symlinks_ : files_, file_id, size_limit);
  }
}

FileId Workload::DrawDirectoryId() {
  const size_t index = random_.DrawBelow(directories_.size() + 1);
  return index == directories_.size() ? kRootId : directories_[index].file_id;
}

Location Workload::DrawLocation() {
  return {DrawDirectoryId(), std::string(1, static_cast<char>('a' + random_.DrawBelow(options_.name_count)))};
}

Location Workload::DrawOccupiedLocation() {
  if (occupied_locations_.empty() || random_.DrawChance(0.3)) return DrawLocation();
  return random_.DrawElement(occupied_locations_);
}

// Consecutive writes have different, nonzero bytes. The halves differ, so that a shifted extent shows.
std::string Workload::DrawBytes(size_t max_length) {
  const size_t length = random_.DrawBetween(1, max_length);
  std::string bytes;
  for (const size_t size : {length / 2, length}) {
    last_fill_byte_ = last_fill_byte_ % 255 + 1;
    bytes.resize(size, static_cast<char>(last_fill_byte_));
  }
  return bytes;
}

void Workload::DrawFileArguments(RecordedOperation& operation) {
  operation.file_id = random_.DrawElement(files_);
  operation.offset = random_.DrawChance(0.3) ? 0 : random_.DrawBelow(options_.max_write_bytes * 3);
  if (operation.type == kWrite || operation.type == kAppend) {
    operation.bytes = DrawBytes(options_.max_write_bytes);
  }
  if (operation.type == kWrite && random_.DrawChance(0.2))
    operation.length = 1 + (operation.bytes.size() / 3);
  if (operation.type == kPunchHole) operation.length = random_.DrawBetween(1, options_.max_write_bytes);
  if (operation.type == kRead) {
    operation.length = random_.DrawChance(0.7) ? kMaxAtomicBytes : options_.max_write_bytes;
  }
}

RecordedOperation Workload::DrawOperation(OperationType type) {
  if (type == kReadSymlink) {
    if (symlinks_.empty()) return DrawOperation(kMakeSymlink);
    return {.type = type, .file_id = random_.DrawElement(symlinks_), .length = kMaxAtomicBytes};
  }
  if (type == kLookUpEntry && random_.DrawChance(0.3))
    return {.type = type, .location = {DrawDirectoryId(), ".."}};
  const bool needs_file = IsByFileId(type) || type == kLink;
  if (needs_file && files_.empty()) return DrawOperation(random_.DrawOneOf({kCreate, kLookUp}));
  RecordedOperation operation{.type = type, .permissions = static_cast<uint32_t>(random_.DrawBelow(01000))};
  if (needs_file) DrawFileArguments(operation);
  if (IsByFileId(type)) return operation;
  operation.location = IsCreation(type) || type == kLink ? DrawLocation() : DrawOccupiedLocation();
  if (random_.DrawChance(0.2)) operation.mode = RenameMode::kNoReplace;
  if (type == kRename) operation.destination = DrawLocation();
  if (type == kPublish && random_.DrawChance(0.9)) operation.bytes = DrawBytes(options_.max_write_bytes);
  if (type == kMakeSymlink) operation.bytes = DrawBytes(100);
  if (type == kMakeDirectory) operation.length = random_.DrawOneOf<uint32_t>({0, 1, 1, 1, 2, 2, 4});
  if (type == kLookUp || type == kLookUpEntry) operation.length = random_.DrawChance(0.2) ? 1 : 0;
  if (type == kRemoveDirectory && !directories_.empty() && random_.DrawChance(0.7)) {
    operation.location = random_.DrawElement(directories_).location;
  }
  return operation;
}

template <OperationType kType>
Task<> Workload::RunSingleOperation(Client& client) {
  co_await Execute(client, DrawOperation(kType));
}

// The temporary name is often one that another client uses too.
Task<> Workload::RunFramePublication(Client& client) {
  // Creating one of the last three names predicts a rename onto "a", "a" or "t" in the same directory.
  const Location temporary{random_.DrawChance(0.5) ? kRootId : DrawDirectoryId(),
                           random_.DrawOneOf<const char*>({"t", "u", "v", "a.tmp", ".a.1", "t.part"})};
  const RecordedOperation* creation = co_await Execute(client, {.type = kCreate, .location = temporary});
  if (creation->attributes && options_.focus == Focus::kPieces) {
    co_await WritePieces(client, creation->attributes->file_id, 0,
                         random_.DrawBetween(2, kMaxShortPieceCount));
  } else if (creation->attributes) {
    co_await Execute(client, {.type = kWrite,
                              .file_id = creation->attributes->file_id,
                              .bytes = DrawBytes(options_.max_write_bytes)});
  }
  // A kernel looks up the source of a rename.
  if (random_.DrawChance(0.5)) co_await Execute(client, {.type = kLookUp, .location = temporary});
  if (random_.DrawChance(0.1)) co_return;
  const Location final_location{random_.DrawChance(0.5) ? kRootId : temporary.directory_id, "a"};
  co_await Execute(client, MakeRename(temporary, random_.DrawChance(0.7) ? final_location : DrawLocation()));
}

// Concurrent swaps rename two names onto each other.
Task<> Workload::RunSwap(Client& client) {
  const std::array locations = {DrawOccupiedLocation(), DrawOccupiedLocation(), DrawLocation()};
  co_await Execute(client, MakeRename(locations[0], locations[2]));
  co_await Execute(client, MakeRename(locations[1], locations[0]));
  co_await Execute(client, MakeRename(locations[2], locations[1]));
}

// Concurrent moves of directories into each other would form a cycle.
Task<> Workload::RunDirectoryMove(Client& client) {
  if (directories_.size() < std::min<size_t>(2, options_.working_set_size) || random_.DrawChance(0.1)) {
    co_await Execute(client, DrawOperation(kMakeDirectory));
    co_return;
  }
  const Location destination =
      random_.DrawChance(0.2) ? random_.DrawElement(directories_).location : DrawLocation();
  const Directory moved = random_.DrawElement(directories_);
  co_await Execute(client, MakeRename(moved.location, destination));
  if (random_.DrawChance(0.3))
    co_await Execute(client, {.type = kLookUpEntry, .location = {moved.file_id, ".."}});
}

// The lookups follow the order of the listing, which starts the prefetch of the later names.
Task<> Workload::RunListingWithLookups(Client& client) {
  const FileId directory_id = DrawDirectoryId();
  const RecordedOperation* listing = co_await Execute(client, {.type = kList, .location = {directory_id}});
  const double unlink_probability = random_.DrawOneOf({0.0, 0.1, 1.0});
  for (const DirectoryEntry& entry : listing->entries) {
    if (entry.name.size() > 1) continue;  // Belongs to the lock workload, which shares the cluster.
    const Location location{directory_id, entry.name};
    co_await Execute(client, {.type = kLookUp, .location = location});
    if (random_.DrawChance(unlink_probability))
      co_await Execute(client, {.type = kUnlink, .location = location});
  }
}

// Repeated lookups take a lease even on a name that is absent or has changed recently.
Task<> Workload::RunPolling(Client& client) {
  const Location location = DrawLocation();
  const size_t lookup_count = random_.DrawBetween(8, 16);
  for (size_t index = 0; index < lookup_count; ++index) {
    if (index >= 2) ++operation_limit_;  // Not in advance, because the client may be killed.
    co_await Execute(client,
                     {.type = kLookUp, .location = location, .length = static_cast<uint32_t>(index % 2)});
    co_await client.process.host.Sleep(random_.DrawDuration(10us, 1ms));
  }
}

// Consecutive reads start the readahead.
Task<> Workload::RunSequentialRead(Client& client) {
  RecordedOperation request = DrawOperation(kRead);
  if (request.type != kRead) {
    co_await Execute(client, request);
    co_return;
  }
  request.length = random_.DrawBetween(1, options_.max_write_bytes);
  for (size_t count = random_.DrawBetween(2, 12); count > 0; --count, request.offset += request.length) {
    const RecordedOperation* read = co_await Execute(client, request);
    if (read->bytes.size() < request.length) break;
  }
}

// Makes the extent map of one file spill into pages. The other tasks keep running meanwhile.
Task<> Workload::RunScatteredWrites(Client& client) {
  if (files_.empty() || !std::exchange(allows_scattered_writes_, false)) {
    co_await Execute(client, DrawOperation(kWrite));
    co_return;
  }
  const FileId file_id = files_.back();
  const std::shared_ptr<void> handle = client.process.GetSession().KeepOpen(file_id);
  const auto write_count = random_.DrawOneOf<size_t>({50, 50, 120, 120, 700});
  operation_limit_ += write_count;
  for (size_t index = 0; index < write_count; ++index) {
    const RecordedOperation* write = co_await Execute(client, {.type = kWrite,
                                                               .file_id = file_id,
                                                               .offset = random_.DrawBelow(write_count * 10),
                                                               .bytes = DrawBytes(4)});
    if (write->error_code != 0) break;
    if (index % 16 == 0) AddBounded(files_, file_id, options_.working_set_size);
  }
}

}  // namespace mendfs
