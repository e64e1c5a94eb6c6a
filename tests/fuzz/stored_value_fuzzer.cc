// Stores decodable but invalid values in a small tree, as earlier releases allowed. A client, the healers, a
// restarted server, a rebuilt server, fsck and repair then process them. None may crash or spin.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "client/operations.h"
#include "rpc/call.h"
#include "support/invalid_records.h"
#include "support/simulated_cluster.h"
#include "tools/admin/fsck.h"
#include "tools/admin/repair_tree.h"

namespace mendfs {
namespace {

constexpr Timing kTiming{.quorum_timeout = 40ms,
                         .operation_timeout = 80ms,
                         .round_timeout = 30ms,
                         .lease_duration = 10ms,
                         .lock_duration = 10ms,
                         .promise_lifetime = 100ms,
                         .ownership_lifetime = 20ms,
                         .client_settle_delay = 5ms,
                         .server_settle_delay = 40ms,
                         .digest_interval = 20ms,
                         .orphan_lifetime = 100ms,
                         .file_lock_timeout = 100ms,
                         .history_lifetime = 120ms};
constexpr std::array kNames = {"small", "paged", "link", "child"};
constexpr size_t kPagedWriteCount = 25;
const Credentials kRoot;

// Replaces one field, chosen by the input, of any encodable aggregate.
class FieldMutator {
 public:
  FieldMutator(FuzzedDataProvider& input, std::vector<std::string> strings, std::vector<uint64_t> numbers)
      : input_(input), strings_(std::move(strings)), numbers_(std::move(numbers)) {}

  template <typename T>
  void MutateField(T& value) {
    edits_.clear();
    CollectEdits(value);
    edits_[input_.ConsumeIntegralInRange<size_t>(0, edits_.size() - 1)]();
  }

 private:
  template <typename T>
  const T& PickElement(const std::vector<T>& elements) {
    return elements[input_.ConsumeIntegralInRange<size_t>(0, elements.size() - 1)];
  }

  uint64_t DrawNumber(uint64_t current) {
    const auto delta = input_.ConsumeIntegralInRange<int64_t>(-2, 2);
    switch (input_.ConsumeIntegralInRange(0, 3)) {
      case 0:
        return current + delta;
      case 1:
        return (uint64_t{1} << input_.ConsumeIntegralInRange(0U, 63U)) + delta;
      case 2:
        return PickElement(numbers_);
      default:
        return input_.ConsumeIntegral<uint64_t>();
    }
  }

  template <typename T>
  void CollectEdits(T& value) {
    if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
      edits_.emplace_back([&] { value = static_cast<T>(DrawNumber(static_cast<uint64_t>(value))); });
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [&](auto& field) { CollectEdits(field); });
    }
  }

  // They are opaque to every reader, and an edit would give the stored inputs another meaning.
  static void CollectEdits(UnknownFields& /*fields*/) {}

  void CollectEdits(std::string& text) {
    edits_.emplace_back([&] { text = PickElement(strings_); });
  }

  template <typename T>
  void CollectEdits(std::optional<T>& value) {
    edits_.emplace_back([&] { value = value ? std::nullopt : std::optional(T{}); });
    if (value) CollectEdits(*value);
  }

  template <typename T>
  void CollectEdits(std::vector<T>& elements) {
    edits_.emplace_back([&] { elements.push_back(elements.empty() ? T{} : elements.back()); });
    edits_.emplace_back([&] { elements.resize(elements.size() / 2); });
    if (!elements.empty()) CollectEdits(elements.front());
    if (elements.size() > 1) CollectEdits(elements.back());
  }

  template <typename... Types>
  void CollectEdits(std::variant<Types...>& value) {
    edits_.emplace_back([&] { value = PickElement(std::vector<std::variant<Types...>>{Types{}...}); });
    std::visit([&](auto& alternative) { CollectEdits(alternative); }, value);
  }

  FuzzedDataProvider& input_;
  std::vector<std::string> strings_;
  std::vector<uint64_t> numbers_;
  std::vector<std::function<void()>> edits_;
};

struct Tree {
  FileId directory_id = 0;
  std::vector<FileId> file_ids;  // In the order of kNames.
  std::vector<Key> keys;
};

Task<Tree> CreateTree(Session& session) {
  Tree tree;
  const auto create_file = [&](FileId parent_id, std::string name, NewFile file) -> Task<FileId> {
    const Result<Attributes> created = co_await Create(session, kRoot, {parent_id, name}, file);
    MENDFS_CHECK(created);
    tree.keys.push_back(MakeEntryKey(parent_id, name));
    tree.keys.push_back(MakeInodeKey(created->file_id));
    co_return created->file_id;
  };
  tree.directory_id = co_await create_file(kRootId, "top", {.mode = S_IFDIR | 01777, .shard_count = 1});
  const std::array<NewFile, kNames.size()> files = {
      {{S_IFREG}, {S_IFREG}, {.mode = S_IFLNK, .symlink_target = "small"}, {S_IFDIR}}};
  for (size_t index = 0; index < files.size(); ++index)
    tree.file_ids.push_back(co_await create_file(tree.directory_id, kNames[index], files[index]));
  for (size_t index = 0; index <= kPagedWriteCount; ++index) {
    MENDFS_CHECK(
        co_await Write(session, kRoot, tree.file_ids[index == 0 ? 0 : 1], 8 * index, Buffer::Copy("data")));
  }
  co_await session.Drain();
  tree.keys.insert(tree.keys.end(),
                   {MakeInodeKey(kRootId), MakeGuardKey(tree.directory_id, 0), MakeMoveLockKey(),
                    MakeGuardKey(tree.file_ids.back(), 0), MakeEntryKey(tree.directory_id, "new"),
                    MakeEntryKey(tree.directory_id, ".."), MakeEntryKey(tree.file_ids.back(), "a/b")});
  co_return tree;
}

// Gives `value` a creation, a receipt or an intent that passes validation, so that their fields are mutable.
void AddOptionalParts(Session& session, FuzzedDataProvider& input, const Tree& tree, Value& value) {
  const auto pick_key = [&] { return tree.keys[input.ConsumeIntegral<uint8_t>() % tree.keys.size()]; };
  const OperationId id = session.proposer.MakeOperationId();
  const Link link{MakeFileId(1, 1, 0), id, S_IFREG};
  const auto part = input.ConsumeIntegralInRange(0, 6);
  if (part == 1) value.intent = Intent{id, pick_key()};
  if (part == 2) {
    const Inode inode{.mode = S_IFREG, .link_ids = {id}};
    value.content = Entry{link, Creation{inode, session.proposer.MakeBallot(MakeInodeKey(link.file_id))}};
  }
  if (part == 3)
    value.GetOrCreate<Entry>().receipts.push_back({id, 1, {pick_key()}, link, tree.directory_id, 1});
  if (part == 4)
    value.GetOrCreate<Inode>().lock_holders.push_back({.id = id, .locks = {{LockMode::kShared}}});
}

Task<> StoreInvalidValue(Session& session, FuzzedDataProvider& input, const Tree& tree) {
  const Key key = tree.keys[input.ConsumeIntegral<uint8_t>() % tree.keys.size()];
  const Result<SnapshotPointer> snapshot = co_await session.reader.Read(key);
  if (!snapshot) co_return;
  std::vector<std::string> strings = tree.keys;
  strings.insert(strings.end(), {"", "..", "user.a", std::string(1, '\0'), std::string(5000, 'a')});
  std::vector<uint64_t> numbers = tree.file_ids;
  numbers.insert(numbers.end(), {0, 1, UINT64_MAX, kRootId, tree.directory_id, S_IFDIR, S_IFREG, S_IFLNK});
  FieldMutator mutator(input, std::move(strings), std::move(numbers));
  Value value = (*snapshot)->value;
  value.new_blobs.clear();
  AddOptionalParts(session, input, tree, value);
  Version version{session.proposer.MakeBallot(key), 1};
  const auto flags = input.ConsumeIntegral<uint8_t>();
  if (flags % 16 == 1) mutator.MutateField(version);
  for (int count = input.ConsumeIntegralInRange(1, 4); count > 0; --count) mutator.MutateField(value);
  AcceptRequest request{.key = key, .record = {version, Encode(value)}, .frees_blobs = (flags & 16U) != 0};
  if ((flags & 32U) != 0) request.predecessor = (*snapshot)->version;
  for (const BlobId& id : value.new_blobs) {
    request.blobs.push_back(
        BlobBytes::ComputeChecksums(MakeBlobKey(key, id), Buffer::Adopt(std::string(id.size % 4096, 'x'))));
  }
  const size_t replica_count = (flags & 192U) == 192U ? 1 : kReplicaCount;
  const UncheckedAccepts unchecked;
  for (size_t index = 0; index < replica_count; ++index)
    std::ignore = co_await CallReplica(session.cluster.GetSetOfKey(key), index, request);
}

Task<> UseFile(Session& session, const Location& location, uint8_t operation) {
  const Result<Attributes> file = co_await LookUp(session, kRoot, location);
  const Location other{kRootId, location.name};
  if (file) {
    const FileId id = file->file_id;
    std::ignore = co_await GetAttributes(session, id);
    std::ignore = co_await Read(session, id, 0, 4096);
    std::ignore = co_await Read(session, id, file->size - 1, 4096);
    std::ignore = co_await Seek(session, id, 0, SeekTarget::kHole);
    std::ignore = co_await ReadSymlink(session, id);
    if (operation == 1) std::ignore = co_await Write(session, kRoot, id, {}, Buffer::Copy("x"));
    if (operation == 2) std::ignore = co_await SetAttributes(session, kRoot, id, {.size = 1});
    if (operation == 3) std::ignore = co_await CreateHardLink(session, kRoot, id, other);
    if (operation == 4) {
      const auto refuse_wait = []() -> Result<> { return MakeError(EAGAIN); };
      std::ignore =
          co_await session.file_locks.SetLock({id, 1, 1}, {.lock = {LockMode::kExclusive}}, refuse_wait);
      co_await session.file_locks.CloseDescription(id, 1);
    }
    for (size_t index = 0; operation == 5 && index < kPagedWriteCount; ++index) {
      if (!co_await Write(session, kRoot, id, index, Buffer::Copy("x"))) break;
    }
  }
  if (operation == 6) std::ignore = co_await Rename(session, kRoot, location, other, RenameMode::kReplace);
  if (operation == 7) std::ignore = co_await Unlink(session, kRoot, location);
  if (operation == 8) std::ignore = co_await RemoveDirectory(session, kRoot, location);
  if (operation == 9) std::ignore = co_await Create(session, kRoot, location, {S_IFDIR});
}

Task<> RunScenario(SimulatedCluster& cluster, FuzzedDataProvider& input) {
  Session& faulty = cluster.AddClient("faulty").GetSession();
  Session& victim = cluster.AddClient("victim", Role::kAdmin).GetSession();
  co_await faulty.scheduler.Sleep(4 * kTiming.digest_interval);
  const Tree tree = co_await CreateTree(faulty);
  const auto final_steps = input.ConsumeIntegral<uint8_t>();
  for (int count = input.ConsumeIntegralInRange(1, 3); count > 0; --count)
    co_await StoreInvalidValue(faulty, input, tree);
  co_await victim.scheduler.Sleep(1ms);
  DirectoryCursor cursor;
  std::ignore = co_await ReadDirectory(victim, tree.directory_id, cursor);
  for (const char* name : {"small", "paged", "link", "child", "new"})
    co_await UseFile(victim, {tree.directory_id, name}, input.ConsumeIntegralInRange<uint8_t>(0, 9));
  co_await UseFile(victim, {kRootId, "top"}, input.ConsumeIntegralInRange<uint8_t>(0, 9));
  if ((final_steps & 1U) != 0) {
    cluster.servers[1].Crash(CrashType::kProcess);
    if ((final_steps & 2U) != 0) cluster.servers[1].disk.Wipe();
    cluster.servers[1].Start();
  }
  co_await victim.scheduler.Sleep(((final_steps & 4U) != 0 ? 3 : 1) * kTiming.history_lifetime);
  if ((final_steps & 8U) != 0) std::ignore = co_await RunFsck(victim);
  if ((final_steps & 16U) != 0)
    std::ignore = co_await RepairTree(victim, {false, [](const std::string&, std::string_view) {}});
  for (const SimulatedServer& server : cluster.servers) MENDFS_CHECK(!server.GetExitError());
}

}  // namespace
}  // namespace mendfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  mendfs::Simulation simulation(1);
  mendfs::SimulatedCluster cluster(simulation, {.timing = mendfs::kTiming});
  MENDFS_CHECK(simulation.Run(mendfs::RunScenario(cluster, input), std::chrono::seconds(60)));
  return 0;
}
